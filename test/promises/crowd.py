"""Enough small writes for the nodes to serve in sweeps, as they then do for a story's own clients too.

The agents are a process of their own, which is this file. Each retries a point until it is acknowledged, and prints it.
"""

import asyncio
import contextlib
import itertools
import random
import re
import ssl
import subprocess
import sys
from pathlib import Path
from urllib.parse import urlsplit

from cluster import Cluster, now
from load import Load, Tenant
from steps import ask

AGENTS, PAUSE = 360, 0.3  # About 1,000 requests a second. A node sweeps from 250.
WRITES_PER_CONNECTION = 60  # So that a node which returns gets its share again.
Connection = tuple[asyncio.StreamReader, asyncio.StreamWriter, str]


class Crowd:
    def __init__(self, c: Cluster, urls: list[str]) -> None:
        self.c, self.tenant, self.path = c, Tenant(c, "crowd"), Path(c.dir, "crowd.txt")
        self.swept: dict[int, float] = {}
        self.in_lane: dict[int, float] = {}
        command = ["setpriv", "--pdeathsig", "KILL", sys.executable, __file__, c.dir, self.tenant.token, *urls]
        with self.path.open("w") as out:
            self.process = subprocess.Popen(command, stdout=out)
        Load(c, 0).every("swept", 3, self.count_swept)

    def count_swept(self, _: object) -> None:
        for n in self.c.nodes:
            process, text = n.process, n.call("GET", "/metrics", timeout=1).text
            for name, counts in (("swept", self.swept), ("lane", self.in_lane)):
                if process and (found := re.search(rf"^tidemark_intake_{name}_requests_total (\S+)", text,
                                                   re.MULTILINE)):
                    counts[process.pid] = float(found[1])

    def claim(self, promise: str, ok: object, what: str) -> None:
        self.c.record.add("claim", promise=promise, ok=bool(ok), what=what)

    def judge(self) -> None:
        self.claim("checker", self.process.poll() is None, "the crowd is still sending")
        self.process.kill()
        self.process.wait()
        rows = [tuple(map(int, line.split())) for line in self.path.read_text().splitlines()]
        acked = {row[1:] for row in rows if row[0] == 204}
        stored = []
        for digit in range(10):
            node = self.c.nodes[digit % len(self.c.nodes)]
            for s in ask(self.tenant, node, "query", query=f'crowd_x{{host=~".*{digit}"}}[1d]')["data"]["result"]:
                stored += [(int(s["metric"]["host"]), round(t * 1000), int(v)) for t, v in s["values"]]
        lost, extra = acked - set(stored), set(stored) - acked
        newest = {host: n for host, _, n in sorted(acked)}
        refused = [row for row in rows if row[0] != 204]
        self.claim("B5 B6", acked and not lost, f"the crowd has its points: {len(lost)} lost {sorted(lost)[:3]}")
        self.claim("B7", len(stored) == len({(host, n) for host, _, n in stored}), "the crowd has no point twice")
        self.claim("S5", all(n == newest[host] + 1 for host, _, n in extra), "the crowd has only what it sent")
        self.claim("B12", not refused, f"the crowd's only refusal is 503 {refused[:3]}")
        swept = round(sum(self.swept.values()))
        self.claim("checker", swept > len(acked) / 4, f"the nodes served in sweeps: {swept} of {len(acked)}")
        print(f"  crowd: {len(acked)} writes acknowledged, at least {swept} requests swept, "
              f"{sum(self.in_lane.values()):.0f} in the lane", flush=True)


async def post(connection: Connection, token: str, body: str) -> int:
    reader, writer, host = connection
    writer.write(f"POST /api/v2/write?precision=ms HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\n"
                 f"Content-Length: {len(body)}\r\n\r\n{body}".encode())
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    if length := re.search(rb"content-length: (\d+)", head):
        await reader.readexactly(int(length[1]))
    if b"connection: close" in head:
        writer.close()
    return int(head[9:12])


async def agent(host: int, urls: list[str], tls: ssl.SSLContext | None, token: str) -> None:
    connection = None
    for n in itertools.count():
        await asyncio.sleep(random.uniform(0, 2 * PAUSE))
        t, status = int(now() * 1000), 503
        while status == 503:
            with contextlib.suppress(OSError, EOFError):
                if not connection or connection[1].is_closing():
                    url = urlsplit(random.choice(urls))
                    streams = await asyncio.wait_for(asyncio.open_connection(url.hostname, url.port, ssl=tls), 3)
                    connection = (*streams, url.netloc)
                async with asyncio.timeout(12):
                    status = await post(connection, token, f"crowd,host={host} x={n} {t}")
            status = 503 if status in (502, 504) else status  # These are the load balancer's.
            if connection and (status != 204 or random.randrange(WRITES_PER_CONNECTION) == 0):
                connection[1].close()
            if status == 503:
                await asyncio.sleep(random.uniform(0.5, 2))
        sys.stdout.write(f"{status} {host} {t} {n}\n")
        sys.stdout.flush()


async def main(folder: str, token: str, *urls: str) -> None:
    tls = ssl.create_default_context(cafile=folder + "/ca.pem") if urls[0].startswith("https") else None
    await asyncio.gather(*(agent(host, list(urls), tls, token) for host in range(AGENTS)))


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
