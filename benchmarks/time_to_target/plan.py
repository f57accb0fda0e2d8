"""The parameters of a run, from which every machine derives its own data, link and crashes."""

import random

from mtfed.protocol.base import Struct
from mtfed.protocol.cluster import PORT_COUNT, ReplicaAddress
from mtfed.runtime.failpoints import Failpoint
from mtfed.simulation.load_generator.workload import Workload
from mtfed.simulation.network.link import Link
from mtfed.simulation.synthetic.cohort import SyntheticCohort
from mtfed.simulation.synthetic.large_cohort import LargeCohort
from mtfed.simulation.synthetic.synthesis import create_cohort
from mtfed.site.configuration import Policy

CrashPoint = tuple[Failpoint, int]
"""A step and a round number."""

_SITE_CRASH_STEPS = (Failpoint.SITE_ASSIGNED, Failpoint.SITE_TRAINED, Failpoint.SITE_UPDATE_STORED)


class CohortOptions(Struct, frozen=True, kw_only=True):
    variant: str
    seed: int
    site_count: int
    subject_count: int | None
    encoder: str

    def create_cohort(self) -> SyntheticCohort | LargeCohort:
        return create_cohort(self.variant, self.seed, self.site_count, self.subject_count)


class Plan(CohortOptions, frozen=True, kw_only=True):
    replicas: tuple[ReplicaAddress, ...]
    policy: Policy
    round_count: int
    crash_round_count: int
    """A site crashes in each of this many first rounds."""
    leader_crash_round: int
    restart_seconds: float
    workload: Workload | None
    """If set, each site machine runs one shard of the load generator in place of a site."""

    @property
    def exchange_port(self) -> int:
        return self.replicas[0].port + PORT_COUNT

    def select_link(self, site_index: int) -> Link:
        """The link classes are the load generator's defaults, and are independent of the sites' sizes."""
        return Workload(site_count=self.site_count, seed=self.seed).create_sites()[site_index].link

    def list_site_crashes(self, site_index: int) -> list[CrashPoint]:
        """The sites crash in a random cyclic order, before their training, after it or before the upload."""
        generator = random.Random(f"crashes {self.seed}")
        order = generator.sample(range(self.site_count), self.site_count)
        steps = generator.choices(_SITE_CRASH_STEPS, k=self.crash_round_count)
        return [
            (step, round_number)
            for round_number, step in enumerate(steps, start=1)
            if order[round_number % self.site_count] == site_index
        ]
