"""The rules for challengers, budgets, proofs, labels, evaluation and serving."""

import itertools
import math
import re
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path

from benchmarks.faults.independent.cohort import DERIVED_TASKS
from benchmarks.faults.independent.judge import Judge
from benchmarks.faults.independent.records import Event, get_site

_COST_TOLERANCE = 1e-9


def compute_epsilon(cost: float, delta: float) -> float:
    """Convert `cost / 2`-zCDP by the bound of Canonne, Kamath and Steinke, at the best Rényi order."""
    return min(
        order * cost / 2 + math.log(1 - 1 / order) - (math.log(delta) + math.log(order)) / (order - 1)
        for order in (1 + 1.001**exponent / 10 for exponent in range(10_000))
    )


def get_served_parts(model: Event) -> tuple[str, dict[str, str]]:
    return model["encoder"], model["heads"]


class FeatureJudge(Judge):
    def iterate_steps(self) -> Iterator[tuple[int, Event, Event, Event]]:
        """Yield each version after 0 with its result, its parent's model and its own."""
        for version, result in self.versions.items():
            if version - 1 in self.versions:
                yield version, result, self.versions[version - 1]["model"], result["model"]

    def list_intervals(self, rule: str) -> list[Event]:
        return [interval for interval in self.record["interval"] if interval["rule"] == rule]

    def list_commands(self, *words: str) -> list[Event]:
        return [item for item in self.record["command"] if tuple(item["arguments"][: len(words)]) == words]

    def list_versions_within(self, start: float, end: float) -> list[Event]:
        return [result for result in self.versions.values() if start < result["finished_at"] < end]

    def _check_rebuilt_models(self) -> None:
        for version, result in self.versions.items():
            model, hashes = result["model"], self.head_hashes.get(version, result["model"]["heads"])
            self.require(
                (model["model_hash"], model["heads"]) == (result["signed"]["model_hash"], hashes),
                "P1",
                f"the steps do not rebuild version {version} as it is signed and installed",
            )

    def _check_stale_heads(self) -> None:
        for version, result, parent, model in self.iterate_steps():
            manifest, challenger = result["manifest"], model["challenger"]
            for task in result["signed"]["stale_tasks"]:
                subject = f"{task} is stale in version {version}"
                expected = None if manifest["is_forgetting"] else parent["heads"].get(task)
                self.require(model["heads"].get(task) == expected, "P4", f"{subject}, but has changed")
                if challenger and parent["challenger"] and challenger["heads"]:
                    self.check_counts["stale heads of a challenger"] += 1
                    self.require(
                        challenger["heads"].get(task) == parent["challenger"]["heads"].get(task)
                        or get_served_parts(challenger) == get_served_parts(model),  # It starts as a copy.
                        "P4",
                        f"{subject}, but has changed in the challenger",
                    )
        for interval in self.list_intervals("quorum"):
            self.notes.append(interval["description"])
            self.require(
                any(
                    interval["task"] in result["signed"]["stale_tasks"]
                    for result in self.list_versions_within(interval["start"], interval["end"])
                ),
                "P4",
                f"no version has a stale head after {interval['description']}",
            )

    def _check_promotions(self) -> None:
        outcomes: Counter[str] = Counter()
        incumbent_hash = None
        for version, result, parent, model in self.iterate_steps():
            challenger, is_kept = parent["challenger"], get_served_parts(model) == get_served_parts(parent)
            is_training = self.assignments.get(result["round_number"], {}).get("is_training")
            incumbent_hash = incumbent_hash if challenger else parent["model_hash"]
            if model["challenger"]:
                self.require(
                    is_kept, "challenger", f"version {version} changes the model beside a challenger"
                )
            elif challenger and is_kept:
                outcomes["discarded"] += 1
                self.require(
                    model["model_hash"] == incumbent_hash,
                    "challenger",
                    f"version {version} discards a challenger, but lacks the earlier model hash",
                )
            elif challenger:
                outcomes["promoted early" if is_training else "promoted"] += 1
                if is_training:  # The promoted model takes the round's step.
                    old_heads = model["heads"].items() & parent["heads"].items()
                    is_whole = model["encoder"] == challenger["training_encoder"] and not old_heads
                else:
                    removed_tasks = (
                        result["signed"]["stale_tasks"] if result["manifest"]["is_forgetting"] else ()
                    )
                    heads = {
                        task: item for task, item in challenger["heads"].items() if task not in removed_tasks
                    }
                    is_whole = get_served_parts(model) == (challenger["encoder"], heads)
                self.require(is_whole, "challenger", f"version {version} promotes a part of its challenger")
        self.notes.append(f"challengers: {dict(outcomes)}")

    def _check_served_model_after_first_cycle(self) -> None:
        """Once a cycle has ended, only a promotion lets a model change that has no challenger."""
        ended_versions = {
            item["version"]
            for item in self.record["status"]
            if item["cycle"] and item["cycle"]["state"] != "training"
        }
        has_ended = False
        for version, _, parent, model in self.iterate_steps():
            has_ended = (has_ended or version - 1 in ended_versions) and not parent["challenger"]
            if has_ended:
                self.require(
                    get_served_parts(model) == get_served_parts(parent),
                    "challenger",
                    f"version {version} changes the model after its cycle, without a promotion",
                )

    def _check_finishing(self) -> None:
        finishing_rounds = {
            item["assignment"]["round_number"]
            for item in self.record["exchange"]
            if item.get("assignment", {}).get("finished_outputs")
        }
        for version, result, parent, model in self.iterate_steps():
            if result["round_number"] in finishing_rounds:
                self.require(
                    (model["challenger"] or model)["encoder"] == (parent["challenger"] or parent)["encoder"],
                    "finishing",
                    f"the finishing round of version {version} changes the encoder",
                )
            for task, head in result["manifest"]["heads"].items():
                if head["lacks_evidence"] or (head["is_converged"] and not head["is_outdated"]):
                    self.check_counts["heads without evidence"] += head["lacks_evidence"]
                    self.require(
                        head["lacks_evidence"] == (task in model["constant_tasks"]),
                        "finishing",
                        f"{task} in version {version} has lacks_evidence={head['lacks_evidence']}",
                    )

    def _check_proofs(self) -> None:
        for proof in self.record["proof"]:
            site, result = get_site(proof), self.versions.get(proof["version"])
            heads = result["manifest"]["heads"] if result else {}
            expected = [
                [[digest]]
                + [
                    sorted(task for task in heads if site in heads[task][key])
                    for key in ("applied_sites", "withheld_sites")
                ]
                for receipt_site, digest, _ in (result["receipts"] if result else ())
                if receipt_site == site
            ]
            self.check_counts["proofs of absence"] += not expected
            self.require(
                (proof["header_hash"], proof["has_root"], proof["entries"])
                == (self.get_signed_field(proof["version"], "header_hash"), True, expected),
                "proofs",
                f"the proof for {site} contradicts version {proof['version']}",
            )

    def _check_site_audits(self) -> None:
        """An audit reports exactly the applied updates that only a copy of its site has sent."""
        for command in self.list_commands("site", "audit"):
            site = Path(command["arguments"][3]).name
            sent_digests = {item["digest"] for item in self.record["upload"] if item["client"] == site}
            expected = {
                digest
                for result in self.versions.values()
                for name, digest, _ in result["receipts"]
                if name == site and digest not in sent_digests
            }
            reported = set(re.findall("[0-9a-f]{64}", command["output"]))
            self.require(
                (reported, command["status"]) == (expected, int(bool(expected))),
                "proofs",
                f"the audit of {site} should report {len(expected)} updates: {command['output']}",
            )

    def _check_budgets(self) -> None:
        """Each applied update has paid for its own part of a total that stays within the site's ε."""
        applied_digests = {digest for result in self.versions.values() for _, digest, _ in result["receipts"]}
        for site, budget in self.record["federation"][0]["budgets"].items():
            uploads = {
                item["digest"]: item
                for item in self.record["upload"]
                if get_site(item) == site
                and item["digest"] in applied_digests
                and item.get("budget_spending")
            }
            training_digests = {
                digest
                for result in self.versions.values()
                for receipt_site, digest, _ in result["receipts"]
                if receipt_site == site
                and self.assignments.get(result["round_number"], {}).get("is_training")
            }
            total = 0.0
            for digest in sorted(training_digests - uploads.keys()):
                self.require(False, "budgets", f"the update {digest[:12]} of {site} states no spent budget")
            for upload in sorted(uploads.values(), key=lambda item: item["round_number"]):
                spent_cost, cost = upload["budget_spending"]["spent_cost"], upload.get("release_cost") or 0
                self.require(
                    spent_cost >= total + cost - _COST_TOLERANCE
                    and (cost or upload["digest"] not in training_digests),
                    "budgets",
                    f"{site} paid {cost} in round {upload['round_number']}, from {total} to {spent_cost}",
                )
                total = max(total, spent_cost)
            epsilon = compute_epsilon(total, budget["delta"])
            self.require(epsilon <= 1.001 * budget["epsilon"], "budgets", f"{site} has spent ε = {epsilon}")
            for item in self.record["exchange"]:
                if get_site(item) == site and "label_counts" in item:
                    self.require(
                        item["label_counts"].keys() <= item.get("noisy_counts", {}).keys(),
                        "budgets",
                        f"{site} registered a count without noise",
                    )

    def _check_withheld_labels(self) -> None:
        intervals = list(
            zip(self.list_intervals("wrong labels"), self.list_intervals("correction"), strict=True)
        )
        reports = [
            (get_site(item), task, item["end"])
            for item in self.record["exchange"]
            for task, reason in item.get("excluded_tasks", {}).items()
            if reason == "contradicting_labels"
        ]
        for site, task, time in reports:
            self.require(
                any(
                    (site, task) == (item["site"], item["task"]) and item["start"] < time < later["end"]
                    for item, later in intervals
                ),
                "labels",
                f"{site} withholds {task}, whose labels are correct",
            )
        for interval, correction in intervals:
            site, task, subject = interval["site"], interval["task"], interval["description"]
            start = min(
                (time for *key, time in reports if key == [site, task] and time > interval["start"]),
                default=math.inf,
            )
            during, after = (
                [
                    tasks
                    for result in self.list_versions_within(*times)
                    for name, _, tasks in result["receipts"]
                    if name == site
                ]
                for times in ((start, interval["end"]), (correction["start"], correction["end"]))
            )
            self.require(
                during and not any(task in tasks for tasks in during),
                "labels",
                f"{subject}, and then sends the tasks {during}",
            )
            self.require(any(task in tasks for tasks in after), "labels", f"{subject}, and does not resume")
            self.require(
                any(
                    interval["start"] < item["start"] < interval["end"]
                    and re.search(
                        rf"{site}.{{0,200}}(contradict|withh)|(contradict|withh).{{0,200}}{site}",
                        item["output"],
                    )
                    for item in self.list_commands("status")
                ),
                "labels",
                f"{subject}, but `mtfed status` does not name it",
            )
        for interval in self.list_intervals("revision"):
            self.require(
                any(
                    interval["start"] < item["end"] < interval["end"] and item["cycle"]["reason"] == "shift"
                    for item in self.record["status"]
                ),
                "labels",
                f"{interval['description']}, but no cycle follows",
            )

    def _check_forgetting(self) -> None:
        for interval in self.list_intervals("forget"):
            site, commands = interval["name"], self.list_commands("admin", "revoke")
            command = next(item for item in commands if item["start"] > interval["start"])
            statuses = [
                item for item in self.record["status"] if command["end"] < item["start"] < interval["end"]
            ]
            results = self.list_versions_within(command["start"], interval["end"])
            promotion = next((result for result in results if result["manifest"]["is_forgetting"]), None)
            self.require(promotion, "forgetting", f"no version has forgotten {site}")
            if not promotion:
                continue
            version = promotion["signed"]["version"]
            first_version = max(
                number
                for number, _, _, model in self.iterate_steps()
                if number < version and not (model["challenger"] or {}).get("heads")
            )
            initial = self.versions[first_version]["model"]["challenger"] or {}
            self.require(
                initial.get("training_encoder") == self.versions[0]["model"]["encoder"],
                "forgetting",
                f"the challenger of version {version} did not start from the initial weights",
            )
            for result in results:
                self.require(
                    result["signed"]["version"] <= first_version
                    or all(name != site for name, _, _ in result["receipts"]),
                    "forgetting",
                    f"round {result['round_number']} has an update of the revoked {site}",
                )
            for status in statuses:
                self.require(
                    bool(status["cycle"].get("is_forgetting")) == (status["version"] < version),
                    "forgetting",
                    f"the status of version {status['version']} is wrong about the influence of {site}",
                )
            tags = [
                item
                for item in self.list_commands("admin", "tag")
                if item["status"] == 0 and item["end"] < command["start"]
            ]
            self.require(
                not tags or f"{tags[-1]['arguments'][2]} (version" in command["output"],
                "forgetting",
                f"`revoke --forget` does not list the tag: {command['output']}",
            )

    def _check_evaluations(self) -> None:
        tags = self.list_commands("admin", "tag")
        evaluated_versions = set()
        for version, result in self.versions.items():
            if not (evaluation := result["manifest"]["evaluation"]):
                continue
            evaluated_versions.add(evaluation["version"])
            self.require(
                any(int(item["arguments"][3]) == evaluation["version"] for item in tags),
                "evaluation",
                f"version {version} evaluates version {evaluation['version']}, which had no tag",
            )
            for task, site_counts in evaluation["site_counts"].items():
                update_count = sum(task in tasks for _, _, tasks in result["receipts"])
                self.require(
                    update_count >= max(result["manifest"]["heads"][task]["quorum"], *site_counts),
                    "evaluation",
                    f"version {version} evaluates {task} at {site_counts} sites, with {update_count} updates",
                )
        for command in self.list_commands("admin", "evaluate"):
            tag = [item for item in tags if item["end"] < command["start"]][-1]
            if command["status"] == 0:
                self.require(
                    int(tag["arguments"][3]) in evaluated_versions,
                    "evaluation",
                    f"no manifest has the acknowledged evaluation of version {tag['arguments'][3]}",
                )
        last_index = max((index for index, item in enumerate(tags) if item["status"] == 0), default=None)
        for item in self.record["tags"] if last_index is not None else ():
            self.require(
                list(item["versions"].values()) in ([int(tag["arguments"][3])] for tag in tags[last_index:]),
                "commands",
                f"{item['replica']} has lost the tag's last move: {item['versions']}",
            )

    def _check_serving(self) -> None:
        scores = list(itertools.dropwhile(lambda item: item["status"] != 200, self.record["score"]))
        tagged_versions = [int(item["arguments"][3]) for item in self.list_commands("admin", "tag")]
        known_predictions: dict[tuple, float] = {}
        highest_version = 0
        for score in scores:
            answer, subject = score["answer"], f"the request at {score['start']:.2f}"
            self.require(score["status"] == 200, "serving", f"{subject} failed: {answer.get('error')}")
            if (result := self.versions.get(version := answer.get("version"))) is None:
                self.require(score["status"] != 200, "serving", f"{subject} got the lost version {version}")
                continue
            self.require(
                version in tagged_versions
                and version >= highest_version
                and answer["model_hash"] == result["signed"]["model_hash"],
                "serving",
                f"{subject} got version {version}, which is not the tagged one",
            )
            highest_version, outputs = max(highest_version, version), defaultdict(list)
            for row in answer["predictions"]:
                task = row["task"].partition(".")[0]
                head, model = result["manifest"]["heads"][task], result["model"]
                is_constant = task in model["constant_tasks"]
                patient = None if is_constant else answer["subject_id"]
                key = (model["encoder"], model["heads"][task], row["task"], patient)
                self.require(
                    known_predictions.setdefault(key, row["prediction"]) == row["prediction"]
                    and (row["is_stale"], row["lacks_evidence"])
                    == (
                        head["is_stale"] or head["is_outdated"] or head.get("has_mismatch", False),
                        is_constant,
                    ),
                    "serving",
                    f"version {version} gave {row}, which its model or manifest contradicts",
                )
                outputs[task].append(row["prediction"])
            self._judge_outputs(outputs, version)
        if self.record["score"] and self.record["tags"]:
            self.require(
                [highest_version] == list(self.record["tags"][0]["versions"].values()),
                "serving",
                f"the server stays at version {highest_version}",
            )

    def _judge_outputs(self, outputs: dict[str, list[float]], version: int) -> None:
        for task in outputs.keys() & DERIVED_TASKS.keys():
            values, settings = outputs[task], DERIVED_TASKS[task]
            if "classes" in settings:
                is_valid = len(values) == len(settings["classes"]) and abs(sum(values) - 1) < 1e-5
            else:
                is_valid = len(values) == len(settings.get("horizons_days", [0])) and values == sorted(values)
            self.require(
                is_valid and 0 <= min(values) <= max(values) <= 1,
                "task types",
                f"version {version} predicts {values} for {task}",
            )

    def _check_overloads(self) -> None:
        for item in self.record["burst"]:
            self.require(item["is_answered"], "overload", f"{item['replica']} dropped a request of a burst")
        for interval in self.list_intervals("overload"):
            refusals = self.list_refusals_within(interval)
            self.require(not refusals, "overload", f"an overload refused a round: {refusals}")
