"""A replica asks its peers for partial sums by the hash under which the round's plan is stored."""

from mtfed.coordinator.rounds.collection import Collection
from mtfed.protocol.cluster import BlobKey, BlobKind
from tests.site.federation import wait_until


async def test_the_plan_hash_of_a_round_without_training_names_the_stored_plan(start_federation, monkeypatch):
    def record_collection(collection, *arguments, **options):
        initialize(collection, *arguments, **options)
        if collection.plan.code is None:
            collections.append(collection)

    collections, initialize = [], Collection.__init__
    monkeypatch.setattr(Collection, "__init__", record_collection)
    federation = await start_federation(last_version=10**6)
    federation.start_site(await federation.enroll_site())
    collection = (await wait_until(lambda: collections))[0]
    await federation.admin.pause_training()
    key = BlobKey(kind=BlobKind.PLAN, round_number=collection.plan.round_number, digest=collection.plan_hash)
    assert await federation.admin.find_blob(key) is not None
