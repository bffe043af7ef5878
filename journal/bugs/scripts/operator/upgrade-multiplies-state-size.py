#!/usr/bin/env python3
"""Usage: upgrade-multiplies-state-size.py LAUNCHER BASE_PORT [--control]. Needs TIERFLOW_OLD_LAUNCHER of 0.2.0.

Release 0.2.0 stores instances whose variables are shipment documents with the same field names and random values.
After the upgrade, the idle node rewrites them without its dictionaries. The state must peak at most 40% higher.
With --control, the old release restarts instead.

With --small-disk, which needs root, the data is on a tmpfs. At the upgrade, its free space above min-free-disk is
80% of the state, twice the documented growth. The node must still accept a creation after the rewrite.
"""

import http.client
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

from operator_cluster import HOST, Cluster, SetupError, build_definitions, get_old_launcher, log_step, run_script

HAS_SMALL_DISK = "--small-disk" in sys.argv
MIN_FREE_BYTES = 256 << 20
INSTANCE_COUNT = 250_000 if HAS_SMALL_DISK else 100_000
THREAD_COUNT = 20
PARTITION_COUNT = 4
MAX_GROWTH_FACTOR = 1.4
MODEL = build_definitions(
    """<process id="shipment" isExecutable="true"><startEvent id="start"/>
<serviceTask id="book"><extensionElements><zeebe:taskDefinition type="book"/></extensionElements></serviceTask>
<sequenceFlow id="flow" sourceRef="start" targetRef="book"/></process>"""
)


def create_address() -> dict[str, object]:
    return {
        "companyName": random.choice(["Nordwind Maschinenbau GmbH", "Atlas Textiles Ltd", "Verdi Alimentari SpA"]),
        "street": f"{random.choice(['Hafenstrasse', 'Station Road', 'Via Roma', 'Kade'])} {random.randrange(200)}",
        "postalCode": str(random.randrange(10_000, 99_999)),
        "city": random.choice(["Hamburg", "Rotterdam", "Antwerp", "Genoa", "Felixstowe"]),
        "countryCode": random.choice(["DE", "NL", "BE", "IT", "GB"]),
        "phoneNumber": f"+49{random.randrange(10**9)}",
    }


def create_variables() -> dict[str, object]:
    return {
        "shipmentId": f"SHP-{random.randrange(10**10)}",
        "customerAccountNumber": str(random.randrange(10**6)),
        "serviceLevel": random.choice(["STANDARD", "EXPRESS", "ECONOMY"]),
        "transportMode": random.choice(["OCEAN_FREIGHT", "AIR_FREIGHT", "ROAD"]),
        "incoterms": random.choice(["DAP", "FOB", "EXW", "CIF"]),
        "requestedPickupDate": f"2027-02-{random.randrange(10, 28)}T08:00:00Z",
        "shipper": create_address(),
        "consignee": create_address(),
        "cargo": {
            "description": random.choice(["Machine spare parts", "Cotton fabric rolls", "Canned vegetables"]),
            "packagingType": random.choice(["EURO_PALLET", "WOODEN_CRATE", "CARTON"]),
            "grossWeightKilograms": random.randrange(2000),
            "dimensionsCentimeters": {"length": 120, "width": 80, "height": random.randrange(200)},
            "harmonizedSystemCode": str(random.randrange(10**6)),
            "isDangerousGoods": False,
            "requiresTemperatureControl": random.random() < 0.1,
        },
        "billing": {"currency": "EUR", "declaredValue": random.randrange(10**5), "paymentTerms": "NET_30_DAYS"},
        "customsClearanceStatus": "NOT_SUBMITTED",
        "notificationPreferences": {"language": "en-GB", "channels": ["EMAIL", "WEBHOOK"], "onDelay": True},
        "trackingUrl": f"https://tracking.example.com/shipments/{random.randrange(10**10)}",
    }


def create_instances(cluster: Cluster) -> None:
    with closing(http.client.HTTPConnection(HOST, cluster.get_grpc_port(0) + 1, timeout=30)) as connection:
        remaining_count = INSTANCE_COUNT // THREAD_COUNT
        while remaining_count > 0:
            body = json.dumps({"processDefinitionId": "shipment", "variables": create_variables()}).encode()
            connection.request("POST", "/v2/process-instances", body, {"Content-Type": "application/json"})
            response = connection.getresponse()
            text = response.read().decode()
            if response.status not in (200, 503, 504):
                raise SetupError(f"Expected status 200 for a creation, got {response.status}: {text}")
            remaining_count -= response.status != 503


def measure_state_bytes(cluster: Cluster) -> int:
    total_bytes = 0
    for path in (cluster.get_data_directory(0) / "disk" / "state").glob("*.sst"):
        with suppress(FileNotFoundError):
            total_bytes += path.stat().st_size
    return total_bytes


def count_rewritten_partitions(cluster: Cluster) -> int:
    return len(re.findall(r"deletes its \d+ compression dictionaries", cluster.read_log(0)))


def check_upgrade(launcher: str, base_port: int, is_control: bool) -> bool:
    settings = {"partitions": PARTITION_COUNT, "min-free-disk": f"{MIN_FREE_BYTES}B", "log-retention": "64MiB"}
    with Cluster(get_old_launcher(), base_port, 1, settings) as cluster:
        cluster.require_health()
        cluster.deploy_model(0, MODEL)
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            list(pool.map(create_instances, [cluster] * THREAD_COUNT))
        cluster.stop_node(0)
        old_bytes = measure_state_bytes(cluster)
        log_step(f"The old release stores {INSTANCE_COUNT} instances in {old_bytes} bytes")
        if HAS_SMALL_DISK:
            size_bytes = shutil.disk_usage(cluster.directory).used + MIN_FREE_BYTES + int(0.8 * old_bytes)
            subprocess.run(["mount", "-o", f"remount,size={size_bytes}", cluster.directory.parent], check=True)

        if not is_control:
            cluster.launcher = launcher
        cluster.start_node(0)
        cluster.require_health()
        peak_bytes = 0
        deadline = time.monotonic() + 180
        while time.monotonic() < deadline and count_rewritten_partitions(cluster) < PARTITION_COUNT:
            peak_bytes = max(peak_bytes, measure_state_bytes(cluster))
            time.sleep(0.2)
        if HAS_SMALL_DISK:
            status, body = cluster.send_request(0, "POST", "/v2/process-instances", {"processDefinitionId": "shipment"})
            log_step(f"{count_rewritten_partitions(cluster)} partitions are rewritten; the peak is {peak_bytes} bytes")
            print(f"Expected status 200 for a creation, got {status}: {body}")
            return status != 200
        # A stop flushes the write buffers.
        cluster.stop_node(0)
        new_bytes = measure_state_bytes(cluster)
        log_step(f"{count_rewritten_partitions(cluster)} partitions are rewritten, and the state has {new_bytes} bytes")
        growth_factor = max(peak_bytes, new_bytes) / old_bytes
        print(f"Expected a peak of at most {MAX_GROWTH_FACTOR} times the old size, got {growth_factor:.2f}")
        return growth_factor > MAX_GROWTH_FACTOR


def run_scenario(launcher: str, base_port: int, is_control: bool) -> bool:
    if not HAS_SMALL_DISK:
        return check_upgrade(launcher, base_port, is_control)
    with tempfile.TemporaryDirectory(prefix="tierflow-disk-") as mount_point:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", mount_point], check=True)
        tempfile.tempdir = mount_point
        try:
            return check_upgrade(launcher, base_port, is_control)
        finally:
            subprocess.run(["umount", "--lazy", mount_point], check=True)


if __name__ == "__main__":
    run_script(run_scenario)
