"""Sends 60 orders, one a second, and the gauge alive until it is ended: senders.py KIND ADDRESS TOKEN."""

import itertools
import logging
import sys
import time
from collections.abc import Callable

from datadog import api, initialize
from datadog_api_client import ApiClient, Configuration
from datadog_api_client.v2.api.metrics_api import MetricsApi
from datadog_api_client.v2.model.metric_content_encoding import MetricContentEncoding
from datadog_api_client.v2.model.metric_intake_type import MetricIntakeType
from datadog_api_client.v2.model.metric_payload import MetricPayload
from datadog_api_client.v2.model.metric_point import MetricPoint
from datadog_api_client.v2.model.metric_resource import MetricResource
from datadog_api_client.v2.model.metric_series import MetricSeries
from opentelemetry.exporter.otlp.proto.grpc.metric_exporter import OTLPMetricExporter
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import PeriodicExportingMetricReader

Send = Callable[[int, int], None]


def sdk(address: str, token: str) -> Send:
    exporter = OTLPMetricExporter(endpoint=address, insecure=True, headers={"authorization": "Bearer " + token})
    reader = PeriodicExportingMetricReader(exporter, export_interval_millis=2000)
    meter = MeterProvider(metric_readers=[reader]).get_meter("shop")
    counter, alive = meter.create_counter("orders"), meter.create_gauge("alive")

    def send(_: int, orders: int) -> None:
        counter.add(orders)
        alive.set(1)

    return send


def datadog1(address: str, token: str) -> Send:
    # With a host name given, it asks no cloud for one.
    initialize(api_key=token, api_host=address, host_name="a", hostname_from_config=False, mute=False)

    def send(now: int, orders: int) -> None:
        answer = api.Metric.send([
            {"metric": "orders", "type": "count", "points": [(now, orders)], "tags": ["region:eu"]},
            {"metric": "alive", "points": [(now, 1)]},
        ])
        assert answer["status"] == "ok", answer

    return send


def datadog2(address: str, token: str) -> Send:
    client = MetricsApi(ApiClient(Configuration(host=address, api_key={"apiKeyAuth": token})))

    def send(now: int, orders: int) -> None:
        host = [MetricResource(type="host", name="a")]
        series = [
            MetricSeries(metric=name, type=kind, resources=host, points=[MetricPoint(timestamp=now, value=float(v))])
            for name, kind, v in [("orders", MetricIntakeType.COUNT, orders), ("alive", MetricIntakeType.GAUGE, 1)]
        ]
        client.submit_metrics(MetricPayload(series=series), content_encoding=MetricContentEncoding.DEFLATE)

    return send


def main(kind: str, address: str, token: str) -> None:
    send = {"sdk": sdk, "datadog1": datadog1, "datadog2": datadog2}[kind](address, token)
    unsent: list[tuple[int, int]] = []  # Datadog's libraries leave retries to their callers.
    for second in itertools.count():
        unsent.append((int(time.time()), int(second < 60)))
        try:
            while unsent:
                send(*unsent[0])
                unsent.pop(0)
        except Exception:
            logging.getLogger(kind).exception("it will be sent again")
        time.sleep(1)


main(*sys.argv[1:])
