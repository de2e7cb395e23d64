"""Real senders and a real load balancer, and the pods that they report on."""

import http.client
import http.server
import json
import os
import subprocess
import threading
from pathlib import Path

from cluster import Machine, Node, now, sh
from load import Tenant, encode, key, labels_of
from stories import Run

PODS_IP, BALANCER_IP = "10.77.0.2", "10.77.0.3"
BALANCER = f"http://{BALANCER_IP}:8080"
ZONES, PODS_PER_ZONE = "abc", 6
INTERVAL, BREACH, CHURN = 5, 50, 43  # Seconds between scrapes, of a breach, and between the ends of pods.
NEVER = float("inf")
Point = tuple[str, int, float]


def spawn(folder: Path, *args: str) -> subprocess.Popen[bytes]:
    """Starts a program that ends with the story."""
    with open(folder / "log", "a") as log:
        command = ["setpriv", "--pdeathsig", "KILL", *args]
        return subprocess.Popen(command, cwd=folder, env={"PATH": os.environ["PATH"]}, stdout=log, stderr=log)


def balance(run: Run, nodes: list[Node], mode: str) -> subprocess.Popen[bytes]:
    """Starts HAProxy, set as on-call.md says."""
    folder = Path(run.dir, "haproxy")
    folder.mkdir(exist_ok=True)
    most = 4000 if run.crowded else 500  # Near this limit, it keeps no connection to a node for a second request.
    lines = ["global", f"maxconn {most}", "nbthread 1", "listen tidemark", f"mode {mode}", f"bind {BALANCER_IP}:8080"]
    lines += ["log stdout format iso local0", "option dontlog-normal", f"option {mode}log", "option redispatch"]
    lines += ["timeout connect 2s", "timeout client 60s", "timeout server 60s", "timeout check 2s"]
    lines += ["option httpchk GET /-/ready", *["option forwardfor"] * (mode == "http")]
    lines += [f"server {n.name} {n.ip}:9400 check inter 1s fall 3 rise 2" for n in nodes]
    if run.grpc:  # As agents.md says.
        lines += ["listen grpc", "mode tcp", f"bind {BALANCER_IP}:4317", "option redispatch",
                  "option httpchk GET /-/ready"]
        lines += ["timeout connect 2s", "timeout client 60s", "timeout server 60s", "timeout check 2s"]
        check = "check port 9400 inter 1s fall 3 rise 2 on-marked-down shutdown-sessions"
        lines += [f"server {n.name} {n.ip}:4317 {check}" for n in nodes]
    (folder / "config").write_text("\n".join(lines) + "\n")
    return spawn(folder, run.programs["haproxy"], "-db", "-f", "config")


class Pods(http.server.ThreadingHTTPServer):
    """Every tenant has the same pods. They stamp their own points, so a pod that ends leaves no stale marker."""

    daemon_threads, request_queue_size = True, 128

    def __init__(self) -> None:
        for ip in (PODS_IP, BALANCER_IP):
            sh("ip", "addr", "add", ip + "/24", "dev", "hub")
        super().__init__((PODS_IP, 9100), Scrape)
        self.began = now()
        self.breaches: list[float] = []
        self.deploys: list[float] = []
        self.dead = dict.fromkeys(ZONES, NEVER)
        self.senders: dict[str, Sender] = {}
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def measure(self, zone: str, t: int) -> list[Point]:
        """In a breach, the first pod of each zone is in trouble, and three pods of zone b hang."""
        seconds, points = t / 1000, []
        breach = any(0 <= seconds - start < BREACH for start in self.breaches)
        errors = 100 * round(sum(min(max(seconds - start, 0), BREACH) for start in self.breaches))
        for i in range(PODS_PER_ZONE if seconds < self.dead[zone] else 0):
            if breach and zone == "b" and i in (1, 2, 3):
                continue
            turn = i * len(ZONES) + ZONES.index(zone)
            life = int(((seconds - self.began) / CHURN + turn) / (PODS_PER_ZONE * len(ZONES)))
            release = sum(seconds > start + 2 * turn for start in self.deploys)
            sick = i == 0
            values = {
                "load": 9 if sick and breach else 1,
                "disk_used": 0.97 if sick and breach else 0.5,
                "errors_total": errors * sick,
                "requests_total": 10 * round(seconds - self.began) + errors * sick,
            }
            pod = f"{zone}{i}-{release}-{life}"
            points += [(key(name, pod=pod, zone=zone), t, float(v)) for name, v in values.items()]
        return points


class Scrape(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        _, name, zone = self.path.split("/")
        sender = self.server.senders[name]
        points = sender.measure(zone)
        line = '{__name__}{{pod="{pod}",zone="{zone}"}} {} {}\n'
        lines = [line.format(v, t, **labels_of(s)) for s, t, v in points]
        self.send_response(200 if points else 503)
        self.end_headers()
        self.wfile.write("".join(lines).encode())
        sender.taken += points

    def log_message(self, *_: object) -> None:
        pass


class Sender(Machine):
    """A Prometheus, vmagent or Collector on a machine of its own, set as on-call.md says."""

    def __init__(self, run: Run, pods: Pods, tenant: Tenant, kind: str, zones: str) -> None:
        super().__init__()
        self.pods, self.tenant, self.kind, self.zones, self.grpc = pods, tenant, kind, zones, run.grpc
        self.source = f"{tenant.name}-{zones}"
        named = zones != ZONES or run.seed // 2 % 2
        self.headers = {"X-Tidemark-Source": self.source} if named else {}
        self.taken: list[Point] = []
        self.drops_from = NEVER  # From this time on, it may lose points by itself.
        self.phases: dict[str, int] = {}
        self.folder = Path(run.dir, self.source)
        self.folder.mkdir()
        self.give(tenant.token)
        pods.senders[self.source] = self
        flags = getattr(self, kind)()
        self.process = spawn(self.folder, *self.enter, run.programs[kind], *flags)

    def give(self, token: str) -> None:
        """A Collector keeps the token with which it was started."""
        (self.folder / "token.new").write_text(token)
        (self.folder / "token.new").rename(self.folder / "token")

    def kill(self) -> None:
        self.drops_from = now() - 3 * INTERVAL
        self.process.kill()

    def measure(self, zone: str) -> list[Point]:
        """Keeps to the rhythm of the first scrape, as Prometheus does with its own timestamps."""
        t, step = int(now() * 1000), INTERVAL * 1000
        first = self.phases.setdefault(zone, t)
        return self.pods.measure(zone, first + round((t - first) / step) * step)

    def configure(self, config: dict[str, object]) -> str:
        (self.folder / "config").write_text(json.dumps(config))
        return "config"

    def scrapes(self) -> dict[str, object]:
        targets = [{"targets": [f"{PODS_IP}:9100"],
                    "labels": {"__metrics_path__": f"/{self.source}/{zone}", "instance": "kubelet-" + zone}}
                   for zone in self.zones]
        job = {"job_name": "pods", "scrape_interval": f"{INTERVAL}s", "honor_timestamps": True}
        return {"scrape_configs": [{**job, "static_configs": targets}]}

    def prometheus(self) -> list[str]:
        write = {"url": BALANCER + "/api/v1/write", "headers": self.headers,
                 "authorization": {"credentials_file": "token"}, "queue_config": {"min_shards": 2, "max_shards": 2}}
        rest = {"global": {"metric_name_validation_scheme": "legacy"}, "remote_write": [write]}
        config = self.scrapes()
        config["scrape_configs"][0]["fallback_scrape_protocol"] = "PrometheusText0.0.4"
        return ["--agent", "--config.file=" + self.configure({**config, **rest})]

    def vmagent(self) -> list[str]:
        return ["-promscrape.config=" + self.configure(self.scrapes()), "-promscrape.noStaleMarkers",
                f"-remoteWrite.url={BALANCER}/api/v1/write", "-remoteWrite.bearerTokenFile=token",
                *(f"-remoteWrite.headers={k}: {v}" for k, v in self.headers.items())]

    def otelcol(self) -> list[str]:
        headers = {"Authorization": "Bearer " + self.tenant.token, **self.headers}
        exporter = {"endpoint": BALANCER, "headers": headers, "retry_on_failure": {"max_elapsed_time": 0},
                    "sending_queue": {"queue_size": 10000}}
        name = "otlp_grpc" if self.grpc else "otlp_http"
        if self.grpc:
            exporter |= {"endpoint": f"{BALANCER_IP}:4317", "tls": {"insecure": True}}
        pipeline = {"receivers": ["otlp"], "processors": ["batch"], "exporters": [name]}
        for zone in self.zones:
            threading.Thread(target=self.export, args=[zone], daemon=True).start()
        return ["--config=" + self.configure({
            "receivers": {"otlp": {"protocols": {"http": {"endpoint": f"{self.ip}:4318"}}}},
            "processors": {"batch": {}}, "exporters": {name: exporter},
            "service": {"pipelines": {"metrics": pipeline}}})]

    def export(self, zone: str) -> None:
        """Is a zone's pods, as they send to their Collector."""
        phase = ZONES.index(zone) * INTERVAL / len(ZONES)
        while not threading.Event().wait(INTERVAL - (now() - phase) % INTERVAL):
            points = self.measure(zone)
            path, body, _ = encode("otlp", points)
            collector = http.client.HTTPConnection(self.ip, 4318, timeout=INTERVAL)
            try:
                collector.request("POST", path, json.dumps(body), {"Content-Type": "application/json"})
                self.taken += points * (collector.getresponse().status == 200)
            except OSError:
                pass
            collector.close()
