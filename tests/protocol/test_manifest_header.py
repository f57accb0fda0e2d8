"""A site learns its part in a version from a header and a proof whose sizes do not follow the site count."""

import pytest
from msgspec.structs import replace

from mtfed.learning.state import LearnerState, format_state
from mtfed.protocol.base import decode, encode, hash_bytes
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.manifest import HeadRecord, IncludedUpdate, Manifest
from mtfed.protocol.manifest_header import ManifestTree, SiteEntry, extract_entry, verify_entry
from mtfed.protocol.settings import SiteSettings
from tests.aggregation.federation import Federation
from tests.support.records import create_receipt, create_version_record


def create_manifest(site_count):
    site_ids, base = [f"site-{index}" for index in range(site_count)], Federation().manifest
    receipts = [create_receipt(site_id, round_number=1, tasks=("common",)) for site_id in site_ids]
    return replace(
        base,
        settings=replace(base.settings, sites=dict.fromkeys(site_ids, SiteSettings(tasks=("common",)))),
        learning_state=format_state(LearnerState(count_limits={"common": dict.fromkeys(site_ids, 5)})),
        updates=tuple(IncludedUpdate(receipt=receipt, weight=0.5) for receipt in receipts),
        heads={
            "common": HeadRecord(
                quorum=2, is_stale=False, changed_version=1, site_weights=dict.fromkeys(site_ids, 0.25)
            ),
            "rare": HeadRecord(
                quorum=2, is_stale=True, changed_version=0, withheld_sites=tuple(site_ids[::2])
            ),
        },
    )


def create_tree(manifest):
    tree = ManifestTree(encode(manifest))
    return tree, create_version_record(1, header_hash=hash_bytes(tree.header))


@pytest.mark.parametrize("site_count", [0, 1, 2, 7, 64, 100])
def test_a_proof_shows_a_sites_entry_or_its_absence(site_count):
    tree, record = create_tree(manifest := create_manifest(site_count))
    for index in range(site_count + 20):
        entry = verify_entry(record, tree.header, tree.create_proof(site_id := f"site-{index}"), site_id)
        assert entry == extract_entry(manifest, site_id)
        assert (entry == SiteEntry(site_id)) == (index >= site_count)


def test_a_header_keeps_its_size_and_a_proof_stays_small():
    small, large = (create_tree(create_manifest(site_count))[0] for site_count in (5, 5000))
    assert len(large.header) - len(small.header) == 2  # The count takes two more bytes.
    assert max(len(encode(large.create_proof(f"site-{index}"))) for index in range(5000)) < 4096
    assert decode(large.header, Manifest).stale_tasks == ("rare",)


def test_no_other_proof_or_header_hides_a_sites_update():
    tree, record = create_tree(manifest := create_manifest(64))
    proof, other_tree = (
        tree.create_proof("site-0"),
        create_tree(replace(manifest, updates=manifest.updates[1:]))[0],
    )
    forgeries = {tree.create_proof(f"other-{index}") for index in range(500)} - {proof}
    forgeries |= {replace(proof, leaf=encode([])), replace(proof, siblings=proof.siblings[:-1])}
    for forgery in forgeries:
        with pytest.raises(VerificationError, match="is not in the tree of version 1"):
            verify_entry(record, tree.header, forgery, "site-0")
    with pytest.raises(VerificationError, match="is not the signed one"):
        verify_entry(record, other_tree.header, other_tree.create_proof("site-0"), "site-0")


def test_a_stored_manifest_always_gives_the_same_header():
    """Versions sign the header's hash, so no release may derive other bytes."""
    updates = [{"receipt": {"site_id": site_id}, "weight": 0.5} for site_id in "abcde"]
    heads = {"common": {"site_weights": {"a": 1.0}, "withheld_sites": ["b"], "quorum": 2}}
    stored = encode({"version": 1, "updates": updates, "heads": heads, "settings": {"sites": {"a": {}}}})
    assert hash_bytes(ManifestTree(stored).header)[:16] == "6fdacd4a69ec4965"
