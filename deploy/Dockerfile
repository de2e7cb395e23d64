# From the repository's root: docker build -f deploy/Dockerfile -t tidemark .
FROM node:22 AS ui
WORKDIR /src/web
COPY web/ ./
RUN npm ci --ignore-scripts && npm run build

FROM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd/ cmd/
COPY internal/ internal/
COPY --from=ui /src/internal/api/ui/static/built/ internal/api/ui/static/built/
RUN CGO_ENABLED=0 go build -trimpath -o /out/tidemark ./cmd/tidemark && mkdir /out/data

FROM scratch
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/tidemark /tidemark
COPY --from=build --chown=9400:9400 /out/data /data
USER 9400:9400
# That is beyond loopback, so the node also needs TIDEMARK_ADMIN_TOKEN, or --insecure.
# With --insecure or a cluster secret, its peer port is open too, and a new node waits for "tidemark init".
ENV TIDEMARK_DATA=/data TIDEMARK_LISTEN=:9400
VOLUME /data
EXPOSE 9400 9500
ENTRYPOINT ["/tidemark"]
CMD ["serve"]
