"""An explicit-state model check of rejoin, cold start and blob durability.

    python -m tests.storage.model --replica-count 3 --term-count 3 [--without barrier]

One blob is stored, and one receipt that refers to it is written. Replicas crash and disks are wiped or
rolled back without limit, except that only a minority of the disks is faulty at one time. Any step can be
delayed forever, which covers pauses and partitions. Once the receipt has committed, no quorum may serve a
log without it, and a disk must hold the blob. Cold starts call the product's `list_first_members`.

Abstractions: an election, the barrier and the agreement on a view are atomic; a follower copies the
leader's whole log; and an old or empty disk votes at once, where the product first makes it a learner.
Membership changes are not modelled.

With `--has-drain`, one replica drains once, and blobs are left out. A rollback can bring its marker back.
Cold starts without it ignore whether a log is current, so they allow more than the product does.
"""

import argparse
import collections
import enum
import functools
import itertools
from typing import NamedTuple

from msgspec.structs import replace

from mtfed.protocol.cluster import get_majority
from mtfed.storage.etcd.decisions import Attempt, ReplicaReport, compute_view, list_first_members
from mtfed.storage.etcd.wal import LogState


class Rule(enum.StrEnum):
    """The rules that can be removed, to show that the check then finds a loss."""

    BARRIER = "barrier"
    ALL_ANSWER = "all-answer"
    ONLY_MAJORITY_STARTS = "only-majority-starts"
    NEWEST_LOG_STARTS = "newest-log-starts"
    COMPARE_INCARNATIONS = "compare-incarnations"
    RAISE_BEFORE_READ = "raise-before-read"
    WAIT_FOR_BLOB = "wait-for-blob"
    DRAIN_BARRIER = "drain-barrier"
    DRAIN_ALL_MARKERS = "drain-all-markers"
    DRAIN_DELETE_AT_RETURN = "drain-delete-at-return"
    DRAIN_DELETE_AT_COLD_START = "drain-delete-at-cold-start"
    DRAIN_DELETE_UNCONFIRMED = "drain-delete-unconfirmed"


DRAINED, STOPPED, PERMITTED, FOLLOWER, LEADER = range(5)
NOT_CAUGHT_UP, READ_NO_REFERENCE, FETCHING, SERVING = range(4)


class Replica(NamedTuple):
    # On disk. A log entry is (term, is_receipt), and an empty disk has no entry.
    term: int = 1
    log: tuple = ((1, False),)
    has_blob: bool = False
    is_faulty: bool = False
    has_marker: bool = False
    has_drained: bool = False
    """It identifies the replica that every marker names, and is not stored."""
    # In memory.
    role: int = FOLLOWER
    phase: int = SERVING
    # In other replicas' memory, so that they outlive this replica's process and disk.
    has_acknowledged_blob: bool = False
    receipt_acknowledgement_term: int = 0

    @property
    def has_receipt(self):
        return any(is_receipt for _, is_receipt in self.log)

    @property
    def position(self):
        return (self.log[-1][0], len(self.log)) if self.log else (0, 0)


class State(NamedTuple):
    replicas: tuple
    is_committed: bool = False
    is_receipt_lost: bool = False

    def change(self, *indexes, **fields):
        replicas = list(self.replicas)
        for index in indexes:
            replicas[index] = replicas[index]._replace(**fields)
        return self._replace(replicas=tuple(replicas))

    def normalize(self):
        """Forget what no longer matters, and the identity of the replicas."""
        state = self
        if self.is_committed:
            indexes = range(len(self.replicas))
            state = self.change(*indexes, has_acknowledged_blob=False, receipt_acknowledgement_term=0)
        return state._replace(replicas=tuple(sorted(state.replicas)))

    def describe_loss(self, *, has_blobs):
        if self.is_receipt_lost:
            return "a quorum serves a log without the committed receipt"
        if has_blobs and self.is_committed and not any(replica.has_blob for replica in self.replicas):
            return "no disk has the blob of the committed receipt"
        return None


@functools.cache
def list_cold_starts(disks):
    """Return the index sets that the product may choose, over replica names and earlier failures."""
    choices = set()
    for names in itertools.permutations("abcde"[: len(disks)]):
        for failure_count in range(4):
            reports = [
                ReplicaReport(attempt=create_attempt(name, *disk, failure_count))
                for name, disk in zip(names, disks, strict=True)
            ]
            reports = [replace(report, view=compute_view(reports)) for report in reports]
            choices.add(frozenset(map(names.index, list_first_members(reports))))
    return choices


def create_attempt(name, term, position, failure_count):
    log = LogState(member_id=1, current_term=term, last_term=position[0], last_index=position[1])
    return Attempt(
        name=name,
        attempt_id=f"{name}{failure_count}",
        log=log if log.last_index else None,
        is_marked_for_bootstrap=False,
        failure_count=failure_count,
    )


class Model:
    """Each `iterate_*` method yields (action, next state)."""

    def __init__(self, *, replica_count, term_count, has_drain=False, without=None):
        self._has_drain = has_drain
        self._indexes = range(replica_count)
        self._majority = get_majority(replica_count)
        self._last_term = 1 + term_count
        self._without = without

    def check(self):
        """Search breadth-first. Return the state count, and the shortest trace to a loss or None."""
        initial_state = State((Replica(),) * len(self._indexes))
        parents = {initial_state: None}
        queue = collections.deque([initial_state])
        while queue:
            state = queue.popleft()
            for action, successor in self._iterate_steps(state):
                successor = successor.normalize()
                if successor not in parents:
                    parents[successor] = (state, action)
                    queue.append(successor)
                    if loss := successor.describe_loss(has_blobs=not self._has_drain):
                        return len(parents), [*_list_actions(parents, successor), loss]
        return len(parents), None

    def _iterate_steps(self, state):
        yield from self._iterate_cold_starts(state)
        yield from self._iterate_drain_steps(state)
        for index, replica in enumerate(state.replicas):
            if index and replica == state.replicas[index - 1]:
                continue
            if replica.role == STOPPED:
                yield from self._iterate_disk_faults(state, index)
            else:
                yield "crash", state.change(index, role=STOPPED, phase=NOT_CAUGHT_UP)
            if replica.role == PERMITTED or (replica.role == STOPPED and self._without == Rule.BARRIER):
                yield "start etcd", state.change(index, role=FOLLOWER)
            if replica.role == FOLLOWER:
                yield from self._iterate_elections(state, index)
            if replica.role == LEADER:
                yield from self._iterate_leader_steps(state, index)
            if not self._has_drain:
                yield from self._iterate_blob_steps(state, index)

    def _iterate_drain_steps(self, state):
        drained = next((replica for replica in state.replicas if replica.has_drained), None)
        if drained is None:
            for index in self._indexes if self._without == Rule.DRAIN_BARRIER else ():
                if state.replicas[index].role == STOPPED:
                    yield "drain without a write", state.change(index, role=DRAINED, has_drained=True)
            return
        others = [index for index in self._indexes if not state.replicas[index].has_drained]
        for index in others:
            if drained.role != DRAINED:
                yield "delete a marker", state.change(index, has_marker=False)
            elif state.replicas[index].role >= FOLLOWER:
                yield "add a marker", state.change(index, has_marker=True)
        combine = any if self._without == Rule.DRAIN_ALL_MARKERS else all
        replicas = [state.replicas[index] for index in others]
        if all(item.role == STOPPED for item in replicas) and combine(item.has_marker for item in replicas):
            disks = [
                (0, (0, 0)) if item.has_drained else (item.term, item.position) for item in state.replicas
            ]
            for indexes in list_cold_starts(tuple(disks)):
                yield "cold start without the drained replica", state.change(*indexes, role=PERMITTED)

    def _iterate_barriers(self, state, index, quorum):
        """`state` follows a write on `quorum`, while the member at `index` is stopped."""
        if self._has_drain and not any(replica.has_drained for replica in state.replicas):
            yield "drain", state.change(index, role=DRAINED, has_drained=True)
        if state.replicas[index].has_drained and self._without != Rule.DRAIN_DELETE_AT_RETURN:
            state = state.change(*quorum, has_marker=False)
        is_confirmed = all(state.replicas[member].has_marker for member in quorum)
        if is_confirmed or self._without != Rule.DRAIN_DELETE_UNCONFIRMED:
            state = state.change(index, has_marker=is_confirmed)
        yield "barrier", state.change(index, role=PERMITTED)

    def _iterate_disk_faults(self, state, index):
        replica = state.replicas[index]
        if sum(other.is_faulty for other in state.replicas) - replica.is_faulty < self._majority - 1:
            for length in range(len(replica.log) + 1):
                log = replica.log[:length]
                disk = {"log": log, "term": log[-1][0] if log else 0, "has_blob": False, "is_faulty": True}
                action = "roll back a disk" if log else "wipe a disk"
                yield action, state.change(index, **disk, has_marker=False)
                if log and not replica.has_drained and any(other.has_drained for other in state.replicas):
                    yield "roll back a disk to a marker", state.change(index, **disk, has_marker=True)

    def _iterate_cold_starts(self, state):
        stopped = [index for index in self._indexes if state.replicas[index].role == STOPPED]
        majorities = list(itertools.combinations(stopped, self._majority))
        if len(stopped) < len(self._indexes):
            choices = majorities if self._without == Rule.ALL_ANSWER else []
        elif self._without == Rule.ONLY_MAJORITY_STARTS:
            choices = [stopped]
        elif self._without == Rule.NEWEST_LOG_STARTS:
            choices = majorities
        else:
            choices = list_cold_starts(tuple((replica.term, replica.position) for replica in state.replicas))
        if self._without != Rule.DRAIN_DELETE_AT_COLD_START:
            state = state.change(*stopped, has_marker=False)
        for indexes in choices:
            yield "cold start", state.change(*indexes, role=PERMITTED)

    def _list_quorums(self, state, index, can_join):
        """List the sets of other running members that form a majority with `index`."""
        others = [other for other in self._indexes if other != index]
        others = [other for other in others if state.replicas[other].role >= FOLLOWER]
        others = [other for other in others if can_join(state.replicas[other])]
        return list(itertools.combinations(others, self._majority - 1))

    def _iterate_elections(self, state, index):
        candidate = state.replicas[index]
        for voters in self._list_quorums(state, index, lambda voter: voter.position <= candidate.position):
            term = 1 + max(state.replicas[member].term for member in (index, *voters))
            if candidate.log and term <= self._last_term:
                elected = state.change(*voters, term=term, role=FOLLOWER)
                yield (
                    "elect",
                    elected.change(index, term=term, role=LEADER, log=(*candidate.log, (term, False))),
                )

    def _iterate_leader_steps(self, state, index):
        leader = state.replicas[index]
        copy = {"term": leader.term, "log": leader.log, "role": FOLLOWER}
        if leader.has_receipt:
            copy["receipt_acknowledgement_term"] = leader.term
            count = sum(other.receipt_acknowledgement_term == leader.term for other in state.replicas)
            if count + 1 >= self._majority:
                yield "commit the receipt", state._replace(is_committed=True)
        elif (
            self._has_drain or sum(other.has_acknowledged_blob for other in state.replicas) >= self._majority
        ):
            yield "propose the receipt", state.change(index, log=(*leader.log, (leader.term, True)))
        for other, follower in enumerate(state.replicas):
            if other != index and follower.role >= FOLLOWER and follower.term <= leader.term:
                yield "replicate", state.change(other, **copy)
        for followers in self._list_quorums(state, index, lambda follower: follower.term <= leader.term):
            written = state.change(*followers, **copy)._replace(
                is_committed=state.is_committed or leader.has_receipt,
                is_receipt_lost=state.is_committed and not leader.has_receipt,
            )
            yield "write", written
            for other in self._indexes:
                if state.replicas[other].role == STOPPED:
                    yield from self._iterate_barriers(written, other, (index, *followers))
            for member in (index, *followers):
                yield from self._iterate_catch_up_steps(written, member)

    def _iterate_catch_up_steps(self, state, index):
        """`state` follows a write that the replica at `index` has applied."""
        replica = state.replicas[index]
        raised = state
        if self._without != Rule.COMPARE_INCARNATIONS:
            raised = state.change(index, has_acknowledged_blob=False)
        served = raised.change(index, phase=SERVING, is_faulty=False)
        if self._has_drain:
            yield "rejoin", served
        elif replica.phase == READ_NO_REFERENCE:
            yield "raise the incarnation", served
        elif replica.phase == NOT_CAUGHT_UP and state.is_committed:
            yield "raise the incarnation, read the reference", raised.change(index, phase=FETCHING)
        elif replica.phase == NOT_CAUGHT_UP and self._without == Rule.RAISE_BEFORE_READ:
            yield "read no reference", state.change(index, phase=READ_NO_REFERENCE)
        elif replica.phase == NOT_CAUGHT_UP:
            yield "raise the incarnation, read no reference", served

    def _iterate_blob_steps(self, state, index):
        phase = state.replicas[index].phase
        if phase == SERVING and not state.is_committed:
            yield "store the blob", state.change(index, has_blob=True, has_acknowledged_blob=True)
        if phase == FETCHING:
            served = state.change(index, phase=SERVING, is_faulty=False)
            yield "fetch the blob", served.change(index, has_blob=True)
            lacking_count = sum(not replica.has_blob for replica in state.replicas)
            if self._without == Rule.WAIT_FOR_BLOB and lacking_count >= self._majority:
                yield "skip the blob, which a majority lacks", served


def _list_actions(parents, state):
    actions = []
    while parents[state] is not None:
        state, action = parents[state]
        actions.append(action)
    return actions[::-1]


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("--replica-count", type=int, choices=(3, 5), default=3)
    parser.add_argument("--term-count", type=int, default=3, help="the bound on consecutive elections")
    parser.add_argument("--has-drain", action="store_true")
    parser.add_argument("--without", type=Rule, choices=list(Rule))
    state_count, trace = Model(**vars(parser.parse_args())).check()
    print(f"{state_count} states:", "\n  ".join(["LOSS", *trace]) if trace else "no loss")
    raise SystemExit(trace is not None)


if __name__ == "__main__":
    main()
