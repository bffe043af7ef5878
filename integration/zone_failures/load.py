"""A light REST load that checks every answer and measures for how long each key, and deployments, are unusable."""

import asyncio
import collections
import dataclasses
import functools
import itertools
import random
import time
import uuid
from collections.abc import Awaitable
from typing import Any, TypeVar

from .cluster import Cluster, wait_until
from .http_client import NO_RESPONSE, NOT_SENT, Response
from .machines import SetupError

Result = TypeVar("Result")

KEY_COUNT = 64
DEPLOYMENT_PROBE = "deployment"
LEASE_MILLIS = 5_000
MODEL = """<definitions xmlns="http://www.omg.org/spec/BPMN/20100524/MODEL" id="definitions"
 xmlns:z="http://camunda.org/schema/zeebe/1.0" targetNamespace="test">
<message id="scan" name="scan"><extensionElements><z:subscription correlationKey="=key"/></extensionElements></message>
<process id="{process_id}" name="{name}" isExecutable="true"><startEvent id="start"/>{elements}
<sequenceFlow id="first" sourceRef="start" targetRef="task"/></process></definitions>"""
COLLECTOR_ELEMENTS = """<receiveTask id="task" messageRef="scan"><extensionElements><z:ioMapping>
<z:output source="=append(seen, token)" target="seen"/></z:ioMapping></extensionElements></receiveTask>
<exclusiveGateway id="repeat"/><sequenceFlow id="second" sourceRef="task" targetRef="repeat"/>
<sequenceFlow id="third" sourceRef="repeat" targetRef="task"/>"""
JOB_ELEMENTS = '<serviceTask id="task"><extensionElements><z:taskDefinition type="work"/></extensionElements></serviceTask>'


@dataclasses.dataclass
class Attempt:
    """One publication. Its status is None until it has ended."""
    status: int | None = None
    end_time: float = float("inf")


class Load:
    """A probe is a key, or DEPLOYMENT_PROBE. All times are of time.monotonic."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.tokens = itertools.count()
        self.ready_ids: list[int] = []
        self.instance_keys: dict[str, str | None] = {}
        self.attempts: dict[str, dict[int, Attempt]] = collections.defaultdict(dict)
        self.longest_seen: dict[str, list[int]] = collections.defaultdict(list)
        self.pending_since: dict[str, float] = {}
        self.waits: list[tuple[str, float, float]] = []
        self.created_keys: dict[int, str | None] = {}
        self.jobs: dict[int, list[Any]] = collections.defaultdict(list)
        self.completion_counts: collections.Counter[int] = collections.Counter()
        self.finished_cases: set[int] = set()
        self.leaders: dict[tuple[int, int], int] = {}
        self.status_samples: list[tuple[float, float, bool]] = []
        self.check_count = 0
        self.violations: list[str] = []
        self.is_generating = True
        self.generators: list[asyncio.Task[None]] = []
        self.observers: list[asyncio.Task[None]] = []

    def check_property(self, name: str, is_satisfied: bool, *details: object) -> None:
        self.check_count += 1
        if not is_satisfied:
            self.violations.append(f"{name}: {details}"[:400])

    async def send_call(self, path: str, body: object, headers: dict[str, str] | None = None) -> Response:
        """Calls a ready node, or any running one if none is ready, as a load balancer that fails open does."""
        connected_ids = self.cluster.get_connected_nodes()
        candidate_ids = [node_id for node_id in self.ready_ids if node_id in connected_ids] or connected_ids
        status, response = NOT_SENT, None
        if candidate_ids:
            status, response = await self.cluster.http.send_request(
                self.cluster.addresses[random.choice(candidate_ids)], "POST", path, body, headers)
        if not 200 <= status < 300:
            await asyncio.sleep(0.2)
        return status, response

    async def retry_call(self, path: str, body: object, headers: dict[str, str] | None = None) -> Response:
        headers = {"idempotency-key": uuid.uuid4().hex, **(headers or {})}
        while True:
            status, response = await self.send_call(path, body, headers)
            if status not in (NOT_SENT, NO_RESPONSE, 503, 504):
                return status, response

    async def deploy_model(self, process_id: str, elements: str, name: str = "model") -> int | None:
        xml = MODEL.format(process_id=process_id, elements=elements, name=name)
        payload = f'--part\r\nContent-Disposition: form-data; name="resources"; filename="a.bpmn"\r\n\r\n{xml}\r\n--part--\r\n'
        status, response = await self.retry_call("/v2/deployments", payload.encode(),
                                                 {"Content-Type": "multipart/form-data; boundary=part"})
        self.check_property("status-expected", status == 200, "deployment", status, response)
        return response["deployments"][0]["processDefinition"]["processDefinitionVersion"] if status == 200 else None

    async def create_instance(self, process_id: str, **variables: object) -> str | None:
        status, response = await self.retry_call("/v2/process-instances",
                                                 {"processDefinitionId": process_id, "variables": variables})
        self.check_property("status-expected", status == 200, "creation", status, response)
        return response["processInstanceKey"] if status == 200 else None

    async def start_load(self) -> None:
        if not await wait_until(self.cluster.is_healthy, 120):
            raise SetupError(f"The cluster was not healthy after 120 s: {await self.cluster.fetch_status()}")
        await self.deploy_model("collector", COLLECTOR_ELEMENTS)
        await self.deploy_model("job", JOB_ELEMENTS)
        for key in map("key-{}".format, range(KEY_COUNT)):
            self.instance_keys[key] = await self.create_instance("collector", key=key, seen=[])
        if self.violations:
            raise SetupError(self.violations[0])
        self.generators = [asyncio.create_task(coroutine) for coroutine in [
            *map(self.generate_messages, self.instance_keys), self.generate_deployments(),
            *(self.generate_instances() for _ in range(4))]]
        self.observers = [asyncio.create_task(coroutine) for coroutine in [
            self.sample_readiness(), self.sample_status(), self.complete_jobs(), self.complete_jobs(),
            *(self.generate_reads() for _ in range(8))]]

    async def measure_wait(self, probe: str, coroutine: Awaitable[Result]) -> Result:
        self.pending_since[probe] = time.monotonic()
        result = await coroutine
        self.waits.append((probe, self.pending_since.pop(probe), time.monotonic()))
        return result

    async def publish_until_acknowledged(self, key: str) -> None:
        """Each attempt has its own token and no idempotency key, so that each outcome can be checked."""
        status = None
        while status != 200:
            token = next(self.tokens)
            attempt = self.attempts[key][token] = Attempt()
            status, response = await self.send_call("/v2/messages/publication", {
                "name": "scan", "correlationKey": key, "timeToLive": 3_600_000, "variables": {"token": token}})
            attempt.status, attempt.end_time = status, time.monotonic()
            self.check_property("status-expected", status in (200, NOT_SENT, NO_RESPONSE, 503, 504), status, response)

    async def generate_messages(self, key: str) -> None:
        while self.is_generating:
            await asyncio.sleep(random.uniform(0.5, 1.5))
            await self.measure_wait(key, self.publish_until_acknowledged(key))

    async def read_key(self, key: str, node_id: int) -> bool:
        """Checks one read against all earlier acknowledgements and reads. Returns whether it was answered."""
        start_time, previous = time.monotonic(), self.longest_seen[key]
        status, response = await self.cluster.fetch_page(node_id, f"/v2/process-instances/{self.instance_keys[key]}")
        if status != 200:
            self.check_property("status-expected", status in (NOT_SENT, NO_RESPONSE, 503, 504), key, status, response)
            return False
        seen, attempts = response["variables"]["seen"], self.attempts[key]
        missing = {token for token, attempt in attempts.items()
                   if attempt.status == 200 and attempt.end_time < start_time} - set(seen)
        acknowledged = [token for token in seen if attempts[token].status == 200]
        self.check_property("acknowledged-applied", not missing, key, node_id, missing)
        self.check_property("applied-once-in-order", len(set(seen)) == len(seen) and acknowledged == sorted(acknowledged),
                            key, seen[-20:])
        self.check_property("refused-not-applied", all(attempts[token].status not in (NOT_SENT, 503) for token in seen), key)
        self.check_property("read-not-undone", seen[:len(previous)] == previous, key, node_id)
        self.longest_seen[key] = max(seen, self.longest_seen[key], key=len)
        return True

    async def read_key_anywhere(self, key: str) -> bool:
        return await self.read_key(key, random.choice(self.cluster.get_connected_nodes()))

    async def generate_reads(self) -> None:
        """Reads through all running nodes, including isolated ones."""
        while True:
            await asyncio.sleep(0.5)
            if node_ids := self.cluster.get_running_nodes():
                await self.read_key(random.choice(list(self.instance_keys)), random.choice(node_ids))

    async def generate_deployments(self) -> None:
        for revision in itertools.count(1):
            version = await self.measure_wait(DEPLOYMENT_PROBE, self.deploy_model("probe", JOB_ELEMENTS, f"revision {revision}"))
            self.check_property("deployment-once", version == revision, version, revision)
            await asyncio.sleep(2)
            if not self.is_generating:
                return

    async def generate_instances(self) -> None:
        while self.is_generating:
            case = next(self.tokens)
            self.created_keys[case] = await self.create_instance("job", case=case, key=f"case-{case}")
            await asyncio.sleep(1)

    async def complete_job(self, job: Any) -> None:
        """Sends two competing completions, of which at most one may succeed."""
        case = job["variables"]["case"]
        for status, _ in await asyncio.gather(*(
                self.retry_call(f"/v2/jobs/{job['jobKey']}/completion", {}) for _ in range(2))):
            self.completion_counts[case] += status == 204
            self.check_property("status-expected", status in (204, 404), "completion", status)
        self.check_property("completion-once", self.completion_counts[case] <= 1, case)
        self.finished_cases.add(case)

    async def complete_jobs(self) -> None:
        request = {"type": "work", "timeout": LEASE_MILLIS, "maxJobsToActivate": 16, "requestTimeout": 1000}
        while True:
            start_time, completed_cases = time.monotonic(), set(self.finished_cases)
            status, response = await self.send_call("/v2/jobs/activation", request)
            for job in response["jobs"] if status == 200 else []:
                case = job["variables"]["case"]
                self.check_property("job-not-after-completion", case not in completed_cases, case, start_time)
                self.check_property("lease-respected", all(
                    abs(job["deadline"] - other["deadline"]) >= LEASE_MILLIS - 1 for other in self.jobs[case]), case)
                self.jobs[case].append(job)
                self.observers.append(asyncio.create_task(self.complete_job(job)))

    async def sample_readiness(self) -> None:
        while True:
            node_ids = self.cluster.get_running_nodes()
            results = await asyncio.gather(*map(self.cluster.is_ready, node_ids))
            self.ready_ids = list(itertools.compress(node_ids, results))
            await asyncio.sleep(0.5)

    async def sample_status(self) -> None:
        while True:
            await asyncio.sleep(1)
            start_time, node_ids = time.monotonic(), self.cluster.get_connected_nodes()
            document = await self.cluster.fetch_status([random.choice(node_ids)]) if node_ids else None
            if not document:
                continue
            self.status_samples.append((start_time, time.monotonic(), bool(document["problems"])))
            for partition in document["partitions"]:
                for engine in partition["engines"]:
                    leader = self.leaders.setdefault((partition["id"], engine["term"]), engine["node"])
                    self.check_property("one-engine-per-term", leader == engine["node"], partition)

    def get_longest_waits(self, since: float) -> dict[str, float]:
        """Returns each probe's longest wait in seconds, counted from the time `since`. Includes open waits."""
        longest: dict[str, float] = collections.defaultdict(float)
        for probe, start, end in self.waits + [(probe, start, time.monotonic()) for probe, start in self.pending_since.items()]:
            longest[probe] = max(longest[probe], end - max(start, since))
        return longest

    async def is_serving(self, since: float) -> bool:
        """Returns whether every key and a deployment have been acknowledged after the time `since`."""
        return len({probe for probe, _, end in self.waits[-2000:] if end > since}) == KEY_COUNT + 1

    async def finish_load(self) -> None:
        """Stops the load, and checks the final state. The cluster must be serving."""
        self.is_generating = False
        _, pending = await asyncio.wait(self.generators, timeout=30)
        self.check_property("liveness", not pending, "open calls", len(pending))

        async def has_finished_jobs() -> bool:
            return self.finished_cases >= self.created_keys.keys()

        self.check_property("liveness", await wait_until(has_finished_jobs, 30), "open jobs")
        for case, instance_key in self.created_keys.items():
            self.check_property("creation-once", {job["processInstanceKey"] for job in self.jobs[case]} == {instance_key}
                                and len({job["jobKey"] for job in self.jobs[case]}) == 1, case)
        for key in self.instance_keys:
            is_answered = await wait_until(functools.partial(self.read_key_anywhere, key), 10)
            self.check_property("liveness", is_answered, key)
        long_waits = [(start, end) for _, start, end in self.waits if end - start > 15]
        for sample_start, sample_end, has_problem in self.status_samples:
            if any(start + 10 < sample_start and sample_end < end - 5 for start, end in long_waits):
                self.check_property("status-shows-outage", has_problem, sample_start)
        for task in self.generators + self.observers:
            if task.done():
                task.result()

    def cancel_tasks(self) -> None:
        for task in self.generators + self.observers:
            task.cancel()
