"""Deploys a synthetic federation with three regions by the commands of docs/deployment.md."""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import msgspec

from benchmarks.faults.independent.cohort import DERIVED_TASKS, extend_site_data
from benchmarks.faults.independent.processes import Supervisor, wait_until
from benchmarks.faults.independent.records import AUDIT_SUFFIX

REGION_COUNT = 3
TAG = "clinical"
_PARALLEL_ENROLLMENT_COUNT = 6
_BUDGET_SITE_INTERVAL = 4
_AUDITED_SITE_COUNT = 6


def format_site_name(index: int) -> str:
    return f"site-{index:03}"


def update_toml(path: Path, **changes: object) -> None:
    path.write_bytes(msgspec.toml.encode(msgspec.toml.decode(path.read_bytes()) | changes))


@dataclass(frozen=True)
class Deployment:
    supervisor: Supervisor
    directory: Path
    """It has `cluster/`. Every machine needs a copy."""
    site_count: int
    seed: int

    @property
    def admin_directory(self) -> Path:
        return self.directory / "cluster" / "admin"

    @property
    def regions(self) -> dict[str, str]:
        """By site. Sites with adjacent IDs share a region."""
        return {
            format_site_name(index): f"region-{index * REGION_COUNT // self.site_count + 1}"
            for index in range(self.site_count)
        }

    @property
    def serving_site(self) -> str:
        return format_site_name(0)

    @property
    def budgets(self) -> dict[str, dict[str, float]]:
        """By site. The first budget lasts one cycle, and the others the whole run."""
        first_site, *sites = list(self.regions)[2::_BUDGET_SITE_INTERVAL]
        budget = {"epsilon": 8.0, "delta": 1e-6}
        return {first_site: budget, **dict.fromkeys(sites, budget | {"round_count": 2000})}

    def run_admin_command(self, *arguments: object, is_required: bool = True) -> bool:
        options = ("--admin-directory", self.admin_directory)
        return self.supervisor.run_command(*arguments, *options, is_required=is_required)

    def create_cluster(self, addresses: Sequence[str], *, thread_count: int, step_count: int | None) -> None:
        self._synthesize_sites(self.directory / "federation", range(1))
        path = self.directory / "federation" / "federation.toml"
        update_toml(
            path,
            pace="continuous",
            minimum_site_count=self.site_count,
            tasks=msgspec.toml.decode(path.read_bytes())["tasks"] | DERIVED_TASKS,
            sites={site: {"region": region} for site, region in self.regions.items()},
            training={} if step_count is None else {"step_count": step_count},
        )
        replica_options = [f"--replica={address}" for address in addresses]
        self.supervisor.run_command(
            "init", path, *replica_options, "--output-directory", self.directory / "cluster"
        )
        for replica_path in self.directory.glob("cluster/*/replica.toml"):
            update_toml(replica_path, thread_count=thread_count)

    def enroll_sites(self, directory: Path, indexes: range) -> None:
        """Write the sites' data to `directory / "cohort"`, and their state to `directory / SITE`."""
        self._synthesize_sites(directory / "cohort", indexes)
        sites = list(map(format_site_name, indexes))
        for index, site in zip(indexes, sites, strict=True):
            extend_site_data(directory / "cohort" / "sites" / site, seed=1000 * self.seed + index)
        if not wait_until(lambda: self.run_admin_command("versions", is_required=False), 600, 2):
            raise RuntimeError("the replicas do not answer within 600 s")
        self.invite_sites(directory, sites)
        for site in self.budgets.keys() & sites:
            update_toml(directory / site / "site.toml", policy={"privacy_budget": self.budgets[site]})

    def invite_sites(self, directory: Path, sites: Sequence[str]) -> None:
        """Invite and enroll `sites`, whose data exists."""
        self.run_admin_command("admin", "invite", *sites, "--output-directory", directory / "invitations")

        def enroll_site(site: str) -> None:
            self.supervisor.run_command(
                *("site", "enroll", directory / "invitations" / f"{site}.invitation.json"),
                *("--data-directory", directory / "cohort" / "sites" / site),
                *("--state-directory", directory / site),
            )

        with ThreadPoolExecutor(_PARALLEL_ENROLLMENT_COUNT) as executor:
            list(executor.map(enroll_site, sites))

    def audit_sites(self, directory: Path, sites: Sequence[str]) -> None:
        """Run `mtfed site audit` at some of `sites`, and record the proofs that it gets."""
        for site in sites[:: max(1, self.site_count // _AUDITED_SITE_COUNT)]:
            arguments = ("site", "audit", "--state-directory", directory / site)
            self.supervisor.run_command(*arguments, is_required=False, client=site + AUDIT_SUFFIX)

    def _synthesize_sites(self, directory: Path, indexes: range) -> None:
        self.supervisor.run_command(
            *("data", "synthesize", "--site-count", self.site_count, "--seed", self.seed),
            *("--only", f"{indexes[0]}-{indexes[-1]}", "--output-directory", directory),
        )
