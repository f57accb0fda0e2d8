# Mixed releases on the wire

## The problem

Every message was closed. One new defaulted field in `TrainingSettings` made an older site fail to decode its
assignment. It took that for a transient error and polled again, which made it look active, so every round waited for its
deadline. 240 hospitals never upgrade on one day, so no release could have added a field.

## Responses

| Option | Outcome |
|---|---|
| A second base class that skips unknown fields | Not built. `TaskSettings`, `Receipt` and `VersionRecord` are both in responses and in files, where an unknown key must stay an error. Each would need a twin, and one nested structure with the wrong base class would bring the fault back |
| The coordinator encodes for each site's release | Not built. It would keep every former schema |
| **Decode strictly; on failure, drop the unknown fields by the type's schema and decode again** | Chosen. It is one function and covers every response at any depth. The common case costs nothing extra |

The test adds a field to every structure of every response, through a proxy, and a real site trains two rounds.

Two things broke that tolerance alone did not fix:

- A version's signature was checked on the re-encoded record, so a skipped field invalidated it. The statement now covers
  a fixed list of fields, with the same bytes as before. The manifest's hash is among them.
- A site compared whole records to detect a fork. After an upgrade, its stored record would lack a field that it had
  skipped. It now compares manifest hashes.

`Definition` is still hashed after re-encoding. A site cannot safely ignore a part of it, so a new field there needs a
capability.

## Capabilities

Names would be free text from a site, and an enumeration would make a coordinator refuse a newer site. A 32-bit set is
closed, and an unknown bit is valid.

I did not raise `Mtfed-Protocol`. That check runs before authentication, so the coordinator could not have recorded which
site was too old. Release 0.1.0 sends no capability, passes authentication, and gets `protocol_mismatch`, a code that it
knows and whose message it shows in `site status`. Its enrollment is refused before the invitation is used up.

## Open rounds

An upgrade can find a round whose plan and updates are in the old format. The replica reads only the plan's
`format_version`, and the leader refuses the round and opens the next at once, also at the fixed pace.
`tests/formats/test_upgrade.py` does this with the source of 63de519 from the repository's history.

## Not solved

A site that is newer than its coordinator gets `bad_request` if it sends a new request field. The coordinator must be
upgraded first.
