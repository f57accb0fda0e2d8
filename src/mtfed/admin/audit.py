"""The audit, which checks a federation's history against the definition hash that the auditor holds."""

import asyncio
from collections.abc import Container, Sequence

from mtfed.admin import invariants
from mtfed.admin.archive import Archive
from mtfed.admin.recomputation import recompute_version
from mtfed.protocol.base import Struct, decode
from mtfed.protocol.cluster import BlobKey
from mtfed.protocol.errors import (
    ConfigurationError,
    FormatError,
    VerificationError,
)
from mtfed.protocol.manifest import Manifest, Refusal, RoundResult, SpecificationReference, VersionRecord
from mtfed.protocol.rounds import OutdatedPlanError
from mtfed.storage import records
from mtfed.storage.rebuilding import RebuiltVersion

_MISMATCH_ERRORS = (VerificationError, FormatError)


class AuditReport(Struct, frozen=True, kw_only=True):
    first_version: int
    last_version: int
    refused_round_count: int
    update_count: int
    """The signed updates in the audited manifests and refusal records."""
    rebuilt_version_count: int
    recomputed_versions: tuple[int, ...]
    """The audited versions whose update payloads were still retained."""
    skipped_versions: tuple[int, ...]
    """The audited versions whose payloads should be retained, but were gone before the audit read them."""
    violations: tuple[str, ...]


async def audit_federation(
    archive: Archive, *, first_version: int = 0, last_version: int | None = None
) -> AuditReport:
    """Audit the versions from `first_version` to `last_version` (None: the latest finished round).

    A refused round belongs to the next version, or to the latest one, so adjacent ranges omit none.
    """
    await archive.get_version(first_version)
    last_record = await archive.get_version(last_version)
    if last_record.version < first_version:
        raise ConfigurationError(f"last_version {last_version} is below first_version {first_version}")
    parent = await archive.get_version(first_version - 1) if first_version else None
    rounds = await archive.get_rounds(parent.round_number if parent else 0)
    if last_version is not None and any(
        item.version and item.version.version > last_version for item in rounds
    ):
        rounds = [result for result in rounds if result.round_number <= last_record.round_number]
    results = [result for result in rounds if parent is None or result.round_number > parent.round_number]
    versions = [result.version for result in results if result.version is not None]
    expected_versions = await archive.get_versions(first_version, last_record.version)
    audit = _Audit(archive, results, parent)
    audit.violations += invariants.check_round_sequence(rounds)
    if versions[: len(expected_versions)] != expected_versions:
        audit.violations.append("the rounds' results and the list of versions differ")
    # Retention deletes the payloads within a few rounds, so they are read first.
    retained_versions = await archive.list_retained_versions(versions)
    recomputed_versions = await audit.recompute_retained_versions(retained_versions)
    for key in await archive.list_damaged_blobs(audit.verified_keys):
        audit.violations.append(f"blob {key} is missing or corrupt")
    await audit.check_records()
    rebuilt_version_count = await audit.rebuild_versions(versions)
    return AuditReport(
        first_version=first_version,
        last_version=max([last_record.version, *(record.version for record in versions)]),
        refused_round_count=len(results) - len(versions),
        update_count=audit.update_count,
        rebuilt_version_count=rebuilt_version_count,
        recomputed_versions=tuple(recomputed_versions),
        skipped_versions=tuple(audit.skipped_versions),
        violations=tuple(audit.violations),
    )


class _Audit:
    def __init__(
        self, archive: Archive, results: Sequence[RoundResult], first_parent: VersionRecord | None
    ) -> None:
        self._archive = archive
        self._results = results
        self._first_parent = first_parent
        self._parents: dict[int, VersionRecord | None] = {}
        """The preceding version of each round, by round number."""
        parent = first_parent
        for result in results:
            self._parents[result.round_number] = parent
            parent = result.version or parent
        self._specifications: dict[int, SpecificationReference | None] = {}
        """The reference in each intact manifest, by version."""
        self._constraints: dict[int, invariants.HeadConstraints] = {}
        self.violations: list[str] = []
        self.skipped_versions: list[int] = []
        self.verified_keys: set[BlobKey] = set()
        self.update_count = 0

    async def check_records(self) -> None:
        """Check each round's manifest or refusal record, and count the updates in them."""
        checks = await self._archive.map_items("Checking manifests", self._check_record, self._results)
        for result, violations in zip(self._results, checks, strict=True):
            self.violations += [f"{_describe_round(result)}: {violation}" for violation in violations]

    async def _check_record(self, result: RoundResult) -> list[str]:
        definition = await self._archive.get_definition()
        violations: list[str] = []
        try:
            if result.version is None:
                refusal = decode(await self._archive.get_blob(records.get_refusal_key(result)), Refusal)
                round_number, receipts = refusal.round_number, refusal.receipts
            else:
                await self._archive.verify_versions([result.version])
                encoded_manifest = await self._archive.get_blob(records.get_manifest_key(result.version))
                violations += invariants.check_header(encoded_manifest, result.version)
                manifest = decode(encoded_manifest, Manifest)
                self._specifications[result.version.version] = manifest.specification or None
                self._constraints[result.version.version] = invariants.extract_constraints(manifest)
                parent = self._parents[result.round_number]
                violations += invariants.check_manifest(
                    manifest, result.version, parent, self._archive.definition_hash
                )
                violations += invariants.check_receipts(
                    definition, manifest.answers or (), result.round_number
                )
                round_number, receipts = manifest.round_number, manifest.receipts
        except _MISMATCH_ERRORS as error:
            return [str(error)]
        if round_number != result.round_number:
            violations.append(f"the record is that of round {round_number}")
        violations += await asyncio.to_thread(
            list, invariants.check_receipts(definition, receipts, result.round_number)
        )
        self.update_count += len(receipts)
        return violations

    async def rebuild_versions(self, versions: Sequence[VersionRecord]) -> int:
        """Replay every step up to the first mismatch, and return the number of verified versions."""
        rebuilder = await self._archive.create_rebuilder()
        layout = rebuilder.definition.layout
        base_record = self._first_parent or versions[0]
        rebuilt_count = 0
        try:
            parent = RebuiltVersion(base_record, await self._archive.fetch_model(base_record.version))
            rebuilt_count = 0 if self._first_parent else 1
            async for child in rebuilder.iterate_successors(parent, versions[-1].version):
                version, violations = child.record.version, list[str]()
                if constraints := self._constraints.get(version):  # Otherwise the manifest is a violation.
                    violations += invariants.check_unchanged_heads(
                        layout, constraints, parent.model, child.model
                    )
                    violations += invariants.check_specification(
                        version, self._specifications[version], parent.model, child.model
                    )
                if {version - 1, version} <= self._specifications.keys():
                    violations += invariants.check_served_specification(
                        rebuilder.definition.get_specification(),
                        self._specifications[version],
                        self._specifications[version - 1],
                        child.model,
                    )
                self.violations += [f"version {version}: {violation}" for violation in violations]
                parent = child
                rebuilt_count += 1
                self._archive.report_progress("Rebuilding versions", rebuilt_count, len(versions))
        except _MISMATCH_ERRORS as error:
            self.violations.append(f"version {versions[rebuilt_count].version} cannot be rebuilt: {error}")
        return rebuilt_count

    async def recompute_retained_versions(self, retained_versions: Container[int]) -> list[int]:
        """Aggregate each version again, newest first, while its inputs are retained."""
        recomputed_versions: list[int] = []
        for result in reversed(self._results):
            parent = self._parents[result.round_number]
            if result.version is None or parent is None:
                continue
            try:
                if (await self._archive.read_manifest(result.version)).is_migration:
                    continue
                input_keys = await recompute_version(self._archive, result, parent)
            except OutdatedPlanError:
                break
            except _MISMATCH_ERRORS as error:
                self.violations.append(f"{_describe_round(result)} cannot be recomputed: {error}")
                break
            if input_keys:
                self.verified_keys.update(input_keys)
                recomputed_versions.insert(0, result.version.version)
            elif result.version.version in retained_versions:
                self.skipped_versions.insert(0, result.version.version)
            else:
                break
        return recomputed_versions


def _describe_round(result: RoundResult) -> str:
    outcome = "refused" if result.version is None else f"version {result.version.version}"
    return f"round {result.round_number} ({outcome})"
