# Three nodes. First make the two secrets, and set the image to one that you have built from deploy/Dockerfile:
#
#   kubectl create secret generic tidemark \
#     --from-literal=TIDEMARK_ADMIN_TOKEN=$(openssl rand -hex 32) --from-literal=TIDEMARK_CLUSTER_SECRET=$(openssl rand -hex 32)
#
# To grow, raise replicas and leave the rest. To shrink, see docs/operating.md.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark}
spec:
  replicas: 3
  serviceName: tidemark-peers
  # No node is ready until it has met the others.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: tidemark}
  template:
    metadata:
      labels: {app: tidemark}
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      # A service named tidemark would otherwise set TIDEMARK_* variables of its own.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 9400
        fsGroup: 9400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: tidemark}
      containers:
        - name: tidemark
          image: tidemark:dev
          args:
            - serve
            - --data=/data
            - --listen=:9400
            - --peer-listen=:9500
            - --advertise=$(POD).tidemark-peers:9500
            - --join=tidemark-0.tidemark-peers:9500,tidemark-1.tidemark-peers:9500,tidemark-2.tidemark-peers:9500
            - --expect=3
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            # Empty, unless your cluster copies this label from nodes to pods.
            - name: TIDEMARK_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          envFrom:
            - secretRef: {name: tidemark}
          ports:
            - {name: http, containerPort: 9400}
            - {name: peer, containerPort: 9500}
          # A stopping node serves for 3 s after it fails this.
          readinessProbe:
            httpGet: {path: /-/ready, port: http}
            periodSeconds: 1
            failureThreshold: 2
          livenessProbe:
            httpGet: {path: /-/healthy, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          # The node keeps to 80% of the limit, which leaves the rest to the kernel's cache.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
apiVersion: v1
kind: Service
metadata: {name: tidemark-peers}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tidemark}
  ports:
    - {name: peer, port: 9500}
---
apiVersion: v1
kind: Service
metadata: {name: tidemark}
spec:
  selector: {app: tidemark}
  ports:
    - {name: http, port: 9400}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark}
