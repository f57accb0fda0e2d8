# Accounts, roles and the history of changes

## Problem

One token could do everything, so whoever read the dashboard could also move the clinical tag, and nothing recorded who had.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where a route's role is stated | A required field of `AdminEndpoint`, so a route without one does not import | A table of paths in the middleware, in which a new route can be missing |
| Credentials | A random token per user, of which the cluster stores the hash | Client certificates, which a browser handles badly; an identity provider, which a hospital alliance does not share |
| Where the history is | In the transaction of the change, so neither exists without the other | The replicas' logs, which a failover splits and a backup lacks |
| Operator and approver | Neither includes the other, so training and clinical release can be different people | A ladder of roles |
| A viewer and `audit` | Refused, because it downloads the sites' updates | |

The role is checked at each request against the metadata, so a revocation holds at every replica once it has committed.

## Limits

A restore [needs an operator's directory](restore-misordered-key-changes.md) for the revocations that the operator made after the backup.
