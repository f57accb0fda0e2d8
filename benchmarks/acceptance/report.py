"""The acceptance rule, applied to stored results."""

import json
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from statistics import fmean

from benchmarks.acceptance.measurement import HeadResult

POOLED, POOLED_TRAINING = "pooled", "pooled-training"
"""A linear model of all subjects, and one of only the training subjects."""

Results = dict[tuple[str, str], dict[str, HeadResult]]
"""By case and task, and then by label."""


def read_results(directory: Path) -> Results:
    results: Results = defaultdict(dict)
    for path in sorted(directory.glob("*/*.json")):
        for task, result in json.loads(path.read_text()).items():
            results[path.stem, task][path.parent.name] = result
    return results


def judge_head(results: Mapping[str, HeadResult], label: str, baseline: str) -> dict[str, bool]:
    """Return whether the head of `label` has each fault."""
    skill = results[label]["skill"]
    return {
        ".01 below a constant": skill < -0.01,
        ".03 below pooled linear": skill < results[POOLED]["skill"] - 0.03,
        "The same, on the training subjects": skill < results[POOLED_TRAINING]["skill"] - 0.03,
        "Calibration loss over .02": results[label]["calibration_loss"] > 0.02,
        f".02 below {baseline}": skill < results[baseline]["skill"] - 0.02,
    }


def format_report(results: Results, *, label: str, baseline: str) -> str:
    results = {key: head for key, head in results.items() if {label, baseline} <= head.keys()}
    random_heads = {key: head for key, head in results.items() if POOLED_TRAINING in head}
    natural_heads = {key: head for key, head in results.items() if "." in key[0]}
    lines = [
        *_format_random(random_heads, label, baseline),
        "",
        *_format_natural(natural_heads, label, baseline),
    ]
    return "\n".join(lines)


def _format_random(heads: Results, label: str, baseline: str) -> Iterator[str]:
    if not heads:
        return
    faults = {
        name: [judge_head(head, name, baseline) for head in heads.values()] for name in (baseline, label)
    }
    case_count = len({case for case, _ in heads})
    yield f"| {len(heads)} heads of {case_count} configurations | {baseline} | {label} |"
    yield "|---|---|---|"
    for title, summarize in (("Mean skill", fmean), ("Lowest skill", min)):
        values = (summarize([head[name]["skill"] for head in heads.values()]) for name in faults)
        yield f"| {title} | {' | '.join(f'{value:.3f}' for value in values)} |"
    for fault in faults[label][0]:
        yield f"| {fault} | {' | '.join(str(sum(row[fault] for row in rows)) for rows in faults.values())} |"
    yield ""
    for (key, head), row in zip(heads.items(), faults[label], strict=True):
        if any(row.values()):
            names = dict.fromkeys((label, baseline, POOLED))
            skills = ", ".join(f"{name} {head[name]['skill']:.3f}" for name in names)
            yield f"- {' '.join(key)}: {skills}, calibration loss {head[label]['calibration_loss']:.3f}"


def _format_natural(heads: Results, label: str, baseline: str) -> Iterator[str]:
    groups = defaultdict(list)
    for (case, task), head in heads.items():
        groups[case.rpartition(".")[0], task].append(head)
    if groups:
        yield f"| Cohort | Task | Seeds | Score of {baseline} | Change | Skill of {baseline} | Change |"
        yield "|---|---|---|---|---|---|---|"
    for (cohort, task), group in sorted(groups.items()):
        cells = []
        for metric in ("score", "skill"):
            old, new = (fmean(head[name][metric] for head in group) for name in (baseline, label))
            cells += [f"{old:.3f}", f"{new - old:+.3f}"]
        yield f"| {cohort} | {task} | {len(group)} | {' | '.join(cells)} |"
