#!/usr/bin/env python3
"""Checks the rules of journal/early-answers.md in all interleavings of one publication.

Usage: early-answers.py. All rules together must pass, and each removal must fail.

A channel's leader has an overlay and a committed record, and sends a delivery only after its
commit. A failover discards the overlay, and the deposed leader can still process reports. Time has
steps of one TTL. The network loses, repeats and delays everything. A probe stands for any command
whose result depends on the TTL: another process's new wait, or a publication with the same id.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

MAX_TIME = 4
MAX_FAILOVERS = 2
RULES = ("one_process", "committed_publication", "inherited_ttl", "withdrawal")


class Record(NamedTuple):
    publish_time: int
    live_processes: frozenset[int]
    ttl_start: int | None  # None while the message is held.
    allows_early_answer: bool


class Leader(NamedTuple):
    overlay: Record | None = None
    owns_permission: bool = False
    holds_call: bool = False
    has_committed: bool = False


class State(NamedTuple):
    time: int = 0
    committed: Record | None = None
    leader: Leader = Leader()
    deposed: Leader = Leader()
    failover_count: int = 0
    delivered: frozenset[int] = frozenset()
    applied: frozenset[int] = frozenset()
    answer_time: int | None = None
    # A leader failed in the time step of the publication, which no rule can distinguish.
    has_prompt_failover: bool = False
    violation: str = ""


def load_record(leader: Leader, rules: set[str]) -> Record | None:
    record = leader.overlay
    if record and record.allows_early_answer and not leader.owns_permission:
        ttl_start = record.publish_time if "inherited_ttl" in rules else None
        return record._replace(ttl_start=ttl_start, allows_early_answer=False)
    return record


def answer_call(state: State, processes: frozenset[int]) -> State:
    violation = "" if state.applied == processes else "was answered before each process applied it"
    answer_time = state.time if state.answer_time is None else state.answer_time
    return state._replace(answer_time=answer_time, violation=violation)


def process_report(leader: Leader, process: int, time: int, rules: set[str]) -> tuple[Leader, bool]:
    """Returns the leader after the report's transaction, and whether it answers at once."""
    record = load_record(leader, rules)
    if record is None or process not in record.live_processes:
        return leader, False
    is_committed = leader.has_committed or "committed_publication" not in rules
    is_early = record.allows_early_answer and leader.holds_call and is_committed
    record = record._replace(live_processes=record.live_processes - {process})
    if not record.live_processes:
        ttl_start = time if record.ttl_start is None else record.ttl_start
        record = record._replace(ttl_start=ttl_start, allows_early_answer=False)
    return leader._replace(overlay=record), is_early


def probe_ttl(state: State, record: Record) -> State:
    """A probe's result leaves only after a commit, which a deposed leader never has."""
    is_expired = record.ttl_start is not None and state.time > record.ttl_start + 1
    violation = ""
    if not is_expired and state.answer_time is not None and state.time > state.answer_time + 1:
        violation = "outlived its TTL after the answer"
    elif is_expired and record.live_processes and not state.has_prompt_failover:
        violation = "expired during a delay that a leader had seen"
    leader = state.leader._replace(overlay=record, has_committed=True)
    return state._replace(leader=leader, committed=record, violation=violation)


def list_successors(state: State, processes: frozenset[int], rules: set[str]) -> Iterator[State]:
    leader = state.leader
    record = load_record(leader, rules)
    if record is None:
        allows = len(processes) == 1 or "one_process" not in rules
        yield state._replace(leader=Leader(Record(state.time, processes, None, allows), allows, True))
    else:
        yield state._replace(leader=leader._replace(overlay=record, holds_call=True))  # A retry.
        yield probe_ttl(state, record)
        committed = state._replace(committed=leader.overlay, leader=leader._replace(has_committed=True))
        yield committed
        if leader.holds_call and not record.live_processes:
            yield answer_call(committed, processes)
    if state.committed:
        for process in state.committed.live_processes:
            yield state._replace(delivered=state.delivered | {process})
    for process in state.delivered:
        yield state._replace(applied=state.applied | {process})
    for process in state.applied:
        for role in ("leader", "deposed"):
            updated, is_early = process_report(getattr(state, role), process, state.time, rules)
            successor = state._replace(**{role: updated})
            yield answer_call(successor, processes) if is_early else successor
    if state.failover_count < MAX_FAILOVERS:
        is_prompt = state.committed is not None and state.committed.publish_time == state.time
        yield state._replace(
            leader=Leader(state.committed),
            deposed=leader,
            failover_count=state.failover_count + 1,
            has_prompt_failover=state.has_prompt_failover or is_prompt,
        )
    if state.time < MAX_TIME:
        # A leader that lasts a time step commits its overlay, and withdraws the permission.
        if record and leader.owns_permission and "withdrawal" in rules:
            leader = Leader(record._replace(allows_early_answer=False), False, leader.holds_call)
        leader = leader._replace(has_committed=leader.overlay is not None)
        yield state._replace(time=state.time + 1, leader=leader, committed=leader.overlay)


def check_rules(rules: set[str]) -> str:
    state_count = 0
    for processes in (frozenset({1}), frozenset({1, 2})):
        seen = {State()}
        queue = deque(seen)
        while queue:
            for successor in list_successors(queue.popleft(), processes, rules):
                if successor.violation:
                    return f"FAILS: the message {successor.violation}"
                if successor not in seen:
                    seen.add(successor)
                    queue.append(successor)
        state_count += len(seen)
    return f"passes in {state_count} states"


if __name__ == "__main__":
    print("all rules:", check_rules(set(RULES)))
    for removed in RULES:
        print(f"without {removed}:", check_rules(set(RULES) - {removed}))
