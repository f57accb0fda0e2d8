"""What a site gets of a manifest: a header whose size is independent of the site count, and a proof.

The header replaces the per-site lists by the root of a Merkle tree. The hash of a site's ID selects its leaf,
so a root proves only one statement about each site: its `SiteEntry`, or that it has none.

The functions transform the stored bytes without decoding them as a `Manifest`, so that a later release, whose
structs have further fields, derives the same bytes.
"""

import functools
import itertools
from collections import defaultdict
from typing import Annotated

import blake3
import msgspec
from msgspec import Meta, Raw

from mtfed.protocol.base import Buffer, Name, Struct, decode, encode, hash_bytes
from mtfed.protocol.errors import VerificationError
from mtfed.protocol.manifest import IncludedUpdate, Manifest, UpdateTree, VersionRecord

_Fields = dict[str, Raw]
_EMPTY_MAP, _EMPTY_ARRAY = Raw(encode({})), Raw(encode(()))


class SiteEntry(Struct, frozen=True, array_like=True):
    """All that a manifest states about one site."""

    site_id: Name
    updates: tuple[IncludedUpdate, ...] = ()
    """A correct manifest has exactly one."""
    head_weights: dict[Name, float] = {}
    withheld_tasks: tuple[Name, ...] = ()


class SiteProof(Struct, frozen=True, kw_only=True):
    leaf: bytes
    """The encoded `SiteEntry`s of all sites that have this leaf."""
    siblings: Annotated[tuple[bytes, ...], Meta(max_length=32)]
    """From the leaf's to that of the root's child."""


class _ReceiptSite(msgspec.Struct, gc=False):
    site_id: str


class _UpdateSite(msgspec.Struct, gc=False):
    receipt: _ReceiptSite


class _HeadSites(msgspec.Struct):
    site_weights: dict[str, float] = {}
    withheld_sites: list[str] = []


class _ManifestSites(msgspec.Struct):
    updates: list[Raw]
    heads: dict[str, _HeadSites]


class ManifestTree:
    """The header and the proofs of one stored manifest."""

    def __init__(self, encoded_manifest: Buffer) -> None:
        manifest = decode(encoded_manifest, _ManifestSites)
        self._depth = max(len(manifest.updates).bit_length() - 1, 0)
        leaves: list[list[object]] = [[] for _ in range(1 << self._depth)]
        for site_id, entry in sorted(_collect_entries(manifest).items()):
            leaves[_get_leaf_index(site_id, self._depth)].append((site_id, *entry))
        self._leaves = list(map(encode, leaves))
        self._levels = [list(map(_hash_leaf, self._leaves))]
        while len(level := self._levels[-1]) > 1:
            self._levels.append(
                list(itertools.starmap(_hash_pair, zip(level[::2], level[1::2], strict=True)))
            )
        tree = UpdateTree(update_count=len(manifest.updates), depth=self._depth, root=level[0].hex())
        self.header = _create_header(encoded_manifest, tree)

    def create_proof(self, site_id: str) -> SiteProof:
        index = _get_leaf_index(site_id, self._depth)
        siblings = (level[(index >> height) ^ 1] for height, level in enumerate(self._levels[:-1]))
        return SiteProof(leaf=self._leaves[index], siblings=tuple(siblings))


@functools.lru_cache(maxsize=1)
def build_manifest_tree(encoded_manifest: bytes) -> ManifestTree:
    """A replica needs the newest tree before the commit, and again for every site right after it."""
    return ManifestTree(encoded_manifest)


def select_site_manifest(record: VersionRecord, encoded_manifest: bytes) -> bytes:
    """Return the bytes that have `record.site_manifest_hash`."""
    return ManifestTree(encoded_manifest).header if record.header_hash else encoded_manifest


def verify_entry(record: VersionRecord, header: bytes, proof: SiteProof, site_id: str) -> SiteEntry:
    """Return the site's entry in the signed version `record`, which is empty if it has no part in it."""
    tree = decode(header, Manifest).update_tree if hash_bytes(header) == record.header_hash else None
    if not tree:
        raise VerificationError(f"the header of version {record.version} is not the signed one")
    index, digest = _get_leaf_index(site_id, tree.depth), _hash_leaf(proof.leaf)
    for height, sibling in enumerate(proof.siblings):
        digest = _hash_pair(sibling, digest) if index >> height & 1 else _hash_pair(digest, sibling)
    if (digest.hex(), len(proof.siblings)) != (tree.root, tree.depth):
        raise VerificationError(f"the proof of site {site_id} is not in the tree of version {record.version}")
    entries = [entry for entry in decode(proof.leaf, list[SiteEntry]) if entry.site_id == site_id]
    if len(entries) > 1:
        raise VerificationError(f"version {record.version} has {len(entries)} entries of site {site_id}")
    return entries[0] if entries else SiteEntry(site_id)


def extract_entry(manifest: Manifest, site_id: str) -> SiteEntry:
    """Return the site's entry in a whole manifest."""
    return SiteEntry(
        site_id,
        tuple(update for update in manifest.updates if update.receipt.site_id == site_id),
        {task: manifest.heads[task].site_weights[site_id] for task in manifest.list_applied_tasks(site_id)},
        manifest.list_withheld_tasks(site_id),
    )


def _collect_entries(manifest: _ManifestSites) -> dict[str, tuple[list[Raw], dict[str, float], list[str]]]:
    entries = defaultdict[str, tuple[list[Raw], dict[str, float], list[str]]](lambda: ([], {}, []))
    for update in manifest.updates:
        entries[decode(memoryview(update), _UpdateSite).receipt.site_id][0].append(update)
    for task, head in manifest.heads.items():
        for site_id, weight in head.site_weights.items():
            entries[site_id][1][task] = weight
        for site_id in head.withheld_sites:
            entries[site_id][2].append(task)
    return entries


def _create_header(encoded_manifest: Buffer, tree: UpdateTree) -> bytes:
    """The learner's state and the sites' settings have lists of sites too, and no site reads them."""
    fields = decode(encoded_manifest, _Fields)
    heads = {
        task: head | {"site_weights": _EMPTY_MAP, "withheld_sites": _EMPTY_ARRAY}
        for task, head in decode(memoryview(fields["heads"]), dict[str, _Fields]).items()
    }
    settings = decode(memoryview(fields["settings"]), _Fields) | {"sites": _EMPTY_MAP}
    changes = {"heads": heads, "settings": settings, "updates": (), "learning_state": {}, "update_tree": tree}
    return encode({**fields, **changes})


def _get_leaf_index(site_id: str, depth: int) -> int:
    return int.from_bytes(blake3.blake3(site_id.encode()).digest(4)) >> (32 - depth)


def _hash_leaf(leaf: bytes) -> bytes:
    return blake3.blake3(b"\0" + leaf).digest()


def _hash_pair(left: bytes, right: bytes) -> bytes:
    return blake3.blake3(b"\1" + left + right).digest()
