"""Judges a record against the promises. It imports nothing from `mtfed`, and has a method for each rule."""

import bisect
import itertools
import math
import re
import statistics
from collections import Counter, defaultdict
from pathlib import Path

from blake3 import blake3
from msgspec import msgpack

from benchmarks.faults.independent.records import Event, Record, get_site

OUTAGE_LIMIT_SECONDS = 15
_PRIVACY_PAGE = Path(__file__).parents[3] / "docs" / "privacy.md"
_REFUSALS_OF_FAULTS = ("key_holders_lost", "no_encoder_quorum", "below_class_minimum")
"""Any other reason blames a correct site, or admits the loss of an update."""
_ERRORS_OF_FAULTS = (
    "unavailable",
    "rate_limited",
    "late",
    "conflict",
    "not_member",
    "not_found",
    "not_caught_up",
)
_ALERTS_OF_WRONG_RESULTS = re.compile("computed|wrong answer|has lost|faulty|suspended")


class Judge:
    def __init__(self, record: Record, *, clock_error_seconds: float = 0) -> None:
        self.record, self.clock_error_seconds = record, clock_error_seconds
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.check_counts: Counter[str] = Counter()
        self.notes: list[str] = []
        self.regions = record["federation"][0]["regions"]
        self.rounds = {item["round_number"]: item for item in record["round"]}
        self.versions = {item["signed"]["version"]: item for item in record["round"] if item["signed"]}
        self.assignments = {
            item["assignment"]["round_number"]: item["assignment"]
            for item in record["exchange"]
            if "assignment" in item
        }
        self.head_hashes = {item["version"]: item["head_hashes"] for item in record["installation"]}
        polls = [
            item | {"version": item["latest"][0], "manifest_hash": item["latest"][1]}
            for item in record["exchange"]
            if "latest" in item
        ]
        self.reads = sorted(polls + record["status"], key=lambda read: read["end"])
        self.version_times = {read["version"]: read["end"] for read in reversed(self.reads)}
        """When a client first saw each version."""

    def require(self, condition: object, promise: str, description: str) -> None:
        self.check_counts[promise] += 1
        if not condition:
            self.violations[promise].append(description)

    def check_promises(self) -> None:
        for name in dir(self):
            if name.startswith("_check_"):
                getattr(self, name)()

    def get_signed_field(self, version: int, name: str) -> object:
        return self.versions[version]["signed"].get(name) if version in self.versions else None

    def list_receipts(self, round_number: int) -> list[list]:
        """Return the site, digest and tasks of each update in the round's manifest or refusal."""
        return self.rounds[round_number]["receipts"] if round_number in self.rounds else []

    def is_within_own_interval(self, name: str, time: float) -> bool:
        """Return whether an episode allows the service `name` to exit at `time`."""
        return any(
            interval.get("name") == name and interval["start"] < time < interval["end"] + 10
            for interval in self.record["interval"]
        )

    def list_refusals_within(self, interval: Event) -> list[str]:
        return [
            item["refusal"]
            for item in self.rounds.values()
            if item["refusal"] and interval["start"] < item["finished_at"] < interval["end"]
        ]

    def _check_chain(self) -> None:
        self.require(len(self.versions) > 1, "P1", "the record has no version")
        self.require(sorted(self.rounds) == list(range(len(self.rounds))), "P1", "a round has no result")
        for version, result in self.versions.items():
            manifest = result["manifest"]
            parent_hash = self.get_signed_field(version - 1, "manifest_hash")
            self.require(
                (manifest["version"], manifest["parent_hash"]) == (version, parent_hash),
                "P1",
                f"version {version} does not follow its parent",
            )
            self.require(
                not manifest["is_optimizer_reset"], "P1", f"version {version} lost the optimizer's state"
            )
        copies = defaultdict(list)
        for copy in self.record["copy"]:
            copies[copy["round_number"]].append(copy["digests"])
            self.require(not copy["wrong_kinds"], "P1", f"a replica lacks a blob: {copy}")
        for round_number, digests in copies.items():
            expected = digests[:1] * len(self.record["federation"][0]["replicas"])
            self.require(digests == expected, "P1", f"the replicas differ on round {round_number}")

    def _check_seen_versions(self) -> None:
        seen = [
            (item["version"], item["manifest_hash"])
            for item in (*self.reads, *self.record["installation"], *self.record["known_version"])
        ]
        seen += [tuple(version) for item in self.record["exchange"] for version in item.get("versions", ())]
        for version, digest in seen:
            self.require(
                self.get_signed_field(version, "manifest_hash") == digest,
                "P1",
                f"a client saw version {version} as {digest[:12]}, which is lost",
            )

    def _check_linearizable_reads(self) -> None:
        ends = [read["end"] + self.clock_error_seconds for read in self.reads]
        maxima = [0, *itertools.accumulate((read["version"] for read in self.reads), max)]
        for read in self.reads:
            minimum = maxima[bisect.bisect_left(ends, read["start"])]
            self.require(
                read["version"] >= minimum,
                "P3",
                f"{read['client']} read version {read['version']} at {read['start']:.2f}, not {minimum}",
            )

    def _check_installations(self) -> None:
        highest_versions: Counter[str] = Counter()
        for item in self.record["installation"]:
            site, version = item["client"], item["version"]
            self.require(
                version >= highest_versions[site],
                "P3",
                f"{site} went from version {highest_versions[site]} to {version}",
            )
            highest_versions[site] = max(highest_versions[site], version)
            expected = self.get_signed_field(version, "model_hash"), self.head_hashes[version]
            self.require(
                (item["model_hash"], item["head_hashes"]) == expected,
                "P3",
                f"{site} has another model for version {version}",
            )
        instance_versions = defaultdict(lambda: defaultdict(list))
        for item in self.record["known_version"]:
            instance_versions[item["client"]][item["instance_id"]].append(item["version"])
        for site, instances in instance_versions.items():
            for earlier, later in itertools.pairwise(instances.values()):
                self.require(
                    min(later) >= max(earlier),
                    "P3",
                    f"{site} restarted at version {min(later)}, after {max(earlier)}",
                )
        for item in self.record["download"]:
            _, version, artifact = item["path"].split("/")
            field = {"snapshot": "model_hash", "manifest": "header_hash"}.get(artifact, f"{artifact}_hash")
            self.require(
                item["body_hash"] == self.get_signed_field(int(version), field),
                "P3",
                f"{item['client']} got wrong bytes for {item['path']}",
            )

    def _check_listed_updates(self) -> None:
        uploads = {item["digest"]: (get_site(item), item["round_number"]) for item in self.record["upload"]}
        updates = {item["digest"]: item for item in self.record["update"]}
        uninspected_count = 0
        for round_number, result in self.rounds.items():
            sites = [site for site, _, _ in result["receipts"]]
            self.require(len(set(sites)) == len(sites), "P2", f"round {round_number} lists a site twice")
            for site, digest, tasks in result["receipts"]:
                subject = f"the update of {site} in round {round_number}"
                self.require(
                    uploads.get(digest) == (site, round_number), "P2", f"{subject} was not sent for it"
                )
                if (update := updates.get(digest)) is None:
                    uninspected_count += 1  # Two processes of the site each sent a part of it.
                    continue
                self.require(update["tasks"] == tasks, "P2", f"{subject} has other tasks than were sent")
                if result["signed"]:
                    parent_hash = self.get_signed_field(result["signed"]["version"] - 1, "model_hash")
                    self.require(
                        update["base_model_hash"] == parent_hash, "P2", f"{subject} has another base model"
                    )
        self.require(
            100 * uninspected_count < len(updates),
            "coverage",
            f"{uninspected_count} updates were not inspected",
        )

    def _check_acknowledgements(self) -> None:
        round_numbers = {
            digest: number for number in self.rounds for _, digest, _ in self.list_receipts(number)
        }
        for item in self.record["exchange"]:
            if "receipt" in item and item["path"] != "answer":
                receipt = item["receipt"]
                self.require(
                    round_numbers.get(receipt["digest"]) == receipt["round_number"],
                    "P2",
                    f"the acknowledged update of {item['client']} is not in round {receipt['round_number']}",
                )
        for item in self.record["error"]:
            subject = f"{item['client']} got `{item['code']}` for {item['path']} at {item['end']:.2f}"
            is_revoked = item["code"] == "revoked" and self.is_within_own_interval(
                get_site(item), item["end"]
            )
            self.require(item["code"] in _ERRORS_OF_FAULTS or is_revoked, "protocol", subject)
            if item["path"] == "upload" and item["code"] in ("late", "conflict", "not_member"):
                self.require(
                    item["digest"] not in round_numbers, "P2", f"{subject}, but the update is listed"
                )

    def _check_heads(self) -> None:
        task_sites = defaultdict(set)
        for item in self.record["exchange"]:
            for task in item.get("label_counts", ()):
                task_sites[task].add(get_site(item))
        site_count = len(set().union(*task_sites.values()))
        departure_times = {
            get_site(item): item["start"]
            for item in reversed(self.record["exchange"])
            if "privacy_budget_spent" in item.get("excluded_tasks", {}).values()
        }
        for version, result in self.versions.items():
            if not version:
                continue
            manifest, receipts = result["manifest"], result["receipts"]
            self.require(
                len(receipts) >= manifest["encoder_quorum"] >= site_count // 2,
                "P4",
                f"version {version} lacks half of the sites",
            )
            for task, head in manifest["heads"].items():
                sites, subject = (
                    sorted(site for site, _, tasks in receipts if task in tasks),
                    f"{task} in version {version}",
                )
                # A site leaves with its spent budget, from the round that is planned next.
                quorum, plan_times = (
                    head["quorum"],
                    (self.versions[max(version - 2, 0)]["finished_at"], result["finished_at"]),
                )
                member_counts = [
                    sum(departure_times.get(site, math.inf) > time for site in task_sites[task])
                    for time in plan_times
                ]
                quorums = {min(30, max(2, math.ceil(2 * count / 3))) for count in member_counts}
                self.require(quorum in quorums, "P4", f"{subject} has the quorum {quorum}, not {quorums}")
                is_correct = (
                    head["is_stale"]
                    if len(sites) < quorum
                    else head["has_other_cause"] or not head["is_stale"]
                )
                self.require(
                    is_correct,
                    "P4",
                    f"{subject} has {len(sites)} of {quorum} sites, and is_stale={head['is_stale']}",
                )
                self.require(
                    head["is_stale"] == (task in result["signed"]["stale_tasks"]),
                    "P4",
                    f"the signed record of {subject} differs",
                )
                expected = ([], sites) if head["is_stale"] else (sites, [])
                self.require(
                    (head["applied_sites"], head["withheld_sites"]) == expected,
                    "P2",
                    f"{subject} lists other sites than sent it",
                )
                if (
                    head["is_stale"]
                    and not manifest["is_forgetting"]
                    and {version - 1, version} <= self.head_hashes.keys()
                ):
                    self.check_counts["stale heads"] += 1
                    self.require(
                        self.head_hashes[version].get(task) == self.head_hashes[version - 1].get(task),
                        "P4",
                        f"{subject} is stale, but has changed",
                    )

    def _check_vocabulary(self) -> None:
        """Every key and string that leaves a site is a name of the federation, or is in the manual."""
        documented = re.findall(r"\w+", " ".join(re.findall(r"`[^`\n]+`", _PRIVACY_PAGE.read_text())))
        allowed = {"", *documented, *self.regions, *self.versions[0]["manifest"]["heads"]}
        for text in {item["text"] for item in self.record["word"]}:
            self.require(text in allowed, "P5", f"a site sent {text!r}, which docs/privacy.md does not list")

    def _check_masks(self) -> None:
        for update in self.record["update"]:
            self.require(
                update["envelope_count"] == 3 and not update["unmasked_segments"],
                "P6",
                f"{update['client']} sent an unmasked update in round {update['round_number']}",
            )
        for item in self.record["exchange"]:
            if assignment := item.get("assignment"):
                expected = self.assignments[assignment["round_number"]]
                is_equal = all(assignment[name] == expected[name] for name in ("base_version", "holders"))
                self.require(
                    is_equal and len(set(assignment["holders"])) == 3,
                    "P6",
                    f"{item['client']} got other terms for round {assignment['round_number']}",
                )

    def _check_answers(self) -> None:
        quorums, digests = defaultdict(dict), {}
        for item in self.record["exchange"]:
            if assignment := item.get("assignment"):
                quorums[assignment["round_number"]] |= assignment["quorums"]
        for answer in self.record["answer"]:
            number, receipts = answer["round_number"], self.list_receipts(answer["round_number"])
            subject = f"the answer of {answer['client']} in round {number}"
            self.require(
                digests.setdefault(subject, answer["digest"]) == answer["digest"],
                "P6",
                f"{subject} is not its only one",
            )
            self.require(
                get_site(answer) in self.assignments[number]["holders"],
                "P6",
                f"{subject} is not a key holder's",
            )
            set_hash = blake3(msgpack.encode(sorted(digest for _, digest, _ in receipts))).hexdigest()
            self.require(
                answer["sealed_set_hash"] == set_hash,
                "P6",
                f"{subject} is for another set than the listed one",
            )
            for name in answer["segments"]:
                update_count = sum(not name or name in tasks for _, _, tasks in receipts)
                is_allowed = (
                    update_count >= quorums[number][name] and name not in answer["tasks_below_minimum"]
                )
                self.require(is_allowed, "P6", f"{subject} releases {name!r} with {update_count} updates")

    def _check_challengers(self) -> None:
        cycles = {
            (item["version"], item["cycle"]["base_version"], item["cycle"].get("challenger"))
            for item in self.record["status"]
            if item["cycle"]
        }
        for version, base_version, state in cycles:
            if (
                state in ("training", "discarded", "incomplete")
                and {version, base_version} <= self.head_hashes.keys()
            ):
                self.require(
                    self.head_hashes[version] == self.head_hashes[base_version],
                    "challenger",
                    f"version {version} has other heads than {base_version}, and its challenger is {state}",
                )
        self.notes.append(
            f"challengers by base version: {sorted({(base, state) for _, base, state in cycles if state})}"
        )

    def _check_commands(self) -> None:
        commands = [item for item in self.record["command"] if item["arguments"][:2] == ["admin", "retrain"]]
        for status in self.record["status"]:
            minimum = sum(item["status"] == 0 and item["end"] < status["start"] for item in commands)
            maximum = sum(item["start"] < status["end"] for item in commands)
            self.require(
                minimum <= status["retraining_count"] <= maximum,
                "commands",
                f"{status['retraining_count']} of {minimum} to {maximum} `retrain` commands took effect",
            )
        for item in self.record["command"]:
            is_required = item["arguments"][0] == "audit" or "drain" in item["arguments"]
            self.require(
                "Traceback" not in item["output"] and not (is_required and item["status"]),
                "commands",
                f"{item['arguments']}: {item['output']}",
            )

    def _check_health(self) -> None:
        for item in self.record["exit"]:
            self.require(
                self.is_within_own_interval(item["name"], item["end"]),
                "health",
                f"{item['name']} exited by itself: {item['output']}",
            )
        for item in self.record["traceback"]:
            self.require(False, "health", f"{item['name']} logged a traceback: {item['output']}")
        for alert in {
            alert for item in self.record["status"] for alert in (*item["alerts"], *item["replica_alerts"])
        }:
            self.require(not _ALERTS_OF_WRONG_RESULTS.search(alert), "health", f"alert: {alert}")
        for item in self.record["unreached_step"]:
            self.require(False, "coverage", f"no process reached {item['step']}")
        for number, result in self.rounds.items():
            if result["refusal"]:
                self.notes.append(
                    f"round {number} was refused at {result['finished_at']:.0f}: {result['refusal']}"
                )
                self.require(result["refusal"].startswith(_REFUSALS_OF_FAULTS), "health", self.notes[-1])

    def _check_intervals(self) -> None:
        for interval in self.record["interval"]:
            start, end, rule, subject = (interval[name] for name in ("start", "end", "rule", "description"))
            times = {
                version: time
                for version, time in sorted(self.version_times.items())
                if start < time <= end + self.clock_error_seconds
            }
            if rule == "outage":
                self._judge_outage(interval, times)
            elif rule == "halt":
                self._judge_halt(interval, list(times.values()))
            elif rule == "idle":
                self.require(not times, "idling", f"{subject}, but versions {list(times)} follow")
            elif rule == "recovery":
                update_counts = [
                    len(self.versions[version]["receipts"]) for version in times if version in self.versions
                ]
                self.require(
                    max(update_counts, default=0) >= 0.9 * (len(self.regions) - 1),
                    "progress",
                    f"no version has nine tenths of the sites from {start:.0f} to {end:.0f}",
                )
            elif rule not in ("exit", "revision"):
                self.require(
                    len(times) >= (1 if rule == "wake" else 2),
                    "progress",
                    f"{len(times)} versions in {end - start:.0f} s: {subject}",
                )

    def _judge_outage(self, interval: Event, times: dict[int, float]) -> None:
        """The first version can be that of a sealed round, so the limit applies to the next two as well.

        It does not apply to a round with an evaluation, whose sites read all of their events again.
        """
        start, subject = interval["start"], interval["description"]
        gaps = [later - earlier for earlier, later in itertools.pairwise([start, *list(times.values())[:3]])]
        earlier_times = sorted(time for time in self.version_times.values() if time <= start)[-2:]
        self.notes.append(
            f"{subject}: versions after {' + '.join(f'{gap:.1f}' for gap in gaps)} s; "
            f"the previous round took {earlier_times[-1] - earlier_times[0]:.1f} s"
        )
        self.require(len(gaps) >= 2, "progress", f"{len(gaps)} versions after the {subject}")
        for version, gap in zip(times, gaps, strict=False):
            if not (version in self.versions and self.versions[version]["manifest"]["evaluation"]):
                self.require(gap <= OUTAGE_LIMIT_SECONDS, "outage time", self.notes[-1])
        refusals = self.list_refusals_within(interval)
        self.require(not refusals, "regions", f"the {subject} refused a round: {refusals}")

    def _judge_halt(self, interval: Event, times: list[float]) -> None:
        """Clients can learn of one version after the fault, if it was committed just before it."""
        self.require(len(times) <= 1, "halt", f"{len(times)} versions during {interval['description']}")
        if awaited := interval["awaited"]:
            outputs = [
                item["output"]
                for item in self.record["command"]
                if item["arguments"][0] == "status" and interval["start"] < item["start"] < interval["end"]
            ]
            is_named = any(
                re.search(rf"halted.*awaits {awaited}\b.*(Start|Restart) it", output) for output in outputs
            )
            self.require(
                is_named,
                "halt",
                f"`mtfed status` lacks {awaited} or the remedy in {interval['description']}: {outputs}",
            )

    def format_report(self) -> str:
        times = sorted(self.version_times.values())
        gaps = [later - earlier for earlier, later in itertools.pairwise(times[1:])] or [0.0]
        totals = {
            "sites": len(self.regions),
            "versions": len(self.versions) - 1,
            "training rounds": sum(item["is_training"] for item in self.assignments.values()),
            "refused rounds": len(self.rounds) - len(self.versions),
            "rounds with two key holders in a region": sum(
                len({self.regions[site] for site in item["holders"]}) < 3
                for item in self.assignments.values()
            ),
            "listed updates": sum(len(item["receipts"]) for item in self.rounds.values()),
            "conflicting uploads": sum(item["code"] == "conflict" for item in self.record["error"]),
            "answers": len(self.record["answer"]),
            "reads of the latest version": len(self.reads),
            "median seconds between versions": round(statistics.median(gaps), 1),
        }
        lines = [*self.notes, f"totals: {totals}", f"checks: {dict(self.check_counts)}"]
        for promise, descriptions in self.violations.items():
            lines += [f"VIOLATION of {promise}: {text}" for text in list(dict.fromkeys(descriptions))[:12]]
        return "\n".join(
            [*lines, f"violations: { {name: len(items) for name, items in self.violations.items()} }"]
        )
