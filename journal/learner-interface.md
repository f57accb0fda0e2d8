# The learner behind an interface

## Problem

`plan_round` had 199 lines and `aggregate_round` 151, and both mixed learning rules with quorums and masks. The learner's
state was wire schema in `protocol`, so each rule added a plan or manifest field, and `Cycle` had 19.

## Design

`Learner` has `plan_training`, `direct_site` and `apply_sums`. The default one leads a cycle through a list of `Phase`s,
each in its own file. `aggregation` keeps quorums, masks and staleness, and asserts after every round that a task without
a sum has kept its `TaskRecord`. The cut changed no model hash of three seeded federations: masked with absences,
unmasked, and with a budget.

| Question | Options | Choice |
|---|---|---|
| The state in a manifest | Bytes, generic structs, a plain document | A versioned document. Bytes would make an export's `manifest.json` unreadable. With `Manifest[State]`, a decode without the parameter silently gives a dictionary, and the coordinator's signatures would all change |
| The directive in a plan | A document, or bytes | Bytes. `create_assignment` runs for every site, and a cache that is keyed by bytes makes the decode constant time |
| Old states | Keep their fields, or convert on reading | `legacy_state.py` converts them. A manifest is verified by its stored bytes, so nothing is rewritten |

## What went wrong

- `read_state` converts on every call. A mechanical edit left one in the loop over pairs of tasks, which blocked the leader
  for over 30 s with 234 tasks. The state is now passed in.
- Only decoding checks a record's bounds. Planning the masks decodes the directive before the driver's check did, so a
  value out of range would have ended a replica in a masked round. The test of that check had two sites, and so no masks.
