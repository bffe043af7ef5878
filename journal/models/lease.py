#!/usr/bin/env python3
"""Searches all states of the lease protocol for one in which a primary and its standby both serve.

It prints the result for the whole design, and for the design without each rule. See ../store-safety.md.
"""

from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

LEASE_TICKS, WAIT_TICKS, CACHE_TICKS = 3, 4, 6
RULES = ("former_lease", "fence_after_withdrawal", "store_identity", "revalidation", "lease_from_read_start")


class State(NamedTuple):
    """The standby follows store A. Store B always works, and has no fence."""

    mount: str = "real"  # How the primary sees A: real, down or empty.
    has_false_marker: bool = False
    phase: str = "at_a"  # Then moved, end_stored and withdrawn; or fenced.
    record_states_lease: bool = True
    has_fence: bool = False
    cached_absence_ticks: int = 0
    lease_ticks: int = LEASE_TICKS
    read_age_ticks: int = -1  # Of a read that has found no fence, and has not returned.
    standby: str = "following"  # Then fencing, and refused or waiting.
    wait_ticks: int = WAIT_TICKS


def read_fence(state: State, rules: frozenset[str]) -> tuple[State, bool | None]:
    """Returns whether the primary sees a fence, or None if the read fails."""
    if state.mount == "empty" and state.has_false_marker and "store_identity" not in rules:
        return state, False
    if state.mount != "real":
        return state, None
    if state.cached_absence_ticks > 0 and "revalidation" not in rules:
        return state, False
    return state._replace(cached_absence_ticks=0 if state.has_fence else CACHE_TICKS), state.has_fence


def list_primary_steps(state: State, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    after_read, sees_fence = read_fence(state, rules)
    if state.read_age_ticks >= 0:
        age_ticks = state.read_age_ticks if "lease_from_read_start" in rules else 0
        yield "renew", state._replace(read_age_ticks=-1, lease_ticks=max(state.lease_ticks, LEASE_TICKS - age_ticks))
    elif sees_fence is False:
        yield "read", after_read._replace(read_age_ticks=0)
    if state.mount == "empty":
        yield "write a marker", state._replace(has_false_marker=True)
    if state.phase == "at_a":
        yield "move", state._replace(phase="moved" if "former_lease" in rules else "withdrawn")
    if state.phase == "moved" and sees_fence is not None:
        states_lease = state.record_states_lease and state.mount != "real"
        yield "store the end", state._replace(phase="end_stored", record_states_lease=states_lease)
    if state.phase == "end_stored" and sees_fence is not None:
        is_fenced = sees_fence and "fence_after_withdrawal" in rules
        yield "withdraw", after_read._replace(phase="fenced" if is_fenced else "withdrawn")


def list_steps(state: State, rules: frozenset[str]) -> Iterator[tuple[str, State]]:
    yield from list_primary_steps(state, rules)
    for mount in ("real", "down", "empty"):
        yield f"mount {mount}", state._replace(mount=mount)
    if state.standby == "following":
        yield "fence", state._replace(has_fence=True, standby="fencing")
    if state.standby == "fencing":
        yield "read the record", state._replace(standby="waiting" if state.record_states_lease else "refused")
    yield "tick", state._replace(
        cached_absence_ticks=max(0, state.cached_absence_ticks - 1),
        lease_ticks=max(0, state.lease_ticks - 1),
        read_age_ticks=min(LEASE_TICKS, state.read_age_ticks + 1) if state.read_age_ticks >= 0 else -1,
        wait_ticks=max(0, state.wait_ticks - (state.standby == "waiting")),
    )


def find_violation(rules: frozenset[str]) -> str:
    trace_by_state: dict[State, tuple[str, ...]] = {State(): ()}
    queue = deque(trace_by_state)
    while queue:
        state = queue.popleft()
        primary_serves = state.phase == "withdrawn" or (state.phase != "fenced" and state.lease_ticks > 0)
        if primary_serves and state.wait_ticks == 0:
            return "both serve after " + ", ".join(trace_by_state[state])
        for name, successor in list_steps(state, rules):
            if successor not in trace_by_state:
                trace_by_state[successor] = (*trace_by_state[state], name)
                queue.append(successor)
    return f"safe in {len(trace_by_state)} states"


if __name__ == "__main__":
    print("all rules:", find_violation(frozenset(RULES)))
    for rule in RULES:
        print(f"without {rule}:", find_violation(frozenset(RULES) - {rule}))
