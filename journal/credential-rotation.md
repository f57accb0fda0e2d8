# Rotating the authority, the signing key and the token

**Problem.** A stolen replica directory or `admin` directory meant a new federation and 240 enrollments. The manual had
users import `ca.pem` into a browser, where it could vouch for any host.

## Who signs a rotation

| Option | Outcome |
|---|---|
| A new offline root key | Sites that are already enrolled do not pin it |
| The signing key | Every replica has it, so the thief of one replica could rotate too |
| **The certificate authority (CA)** | Every site already pins it, and only `admin/` has its key |

One record type carries all three credentials. A site adopts a record only if the CA that it then trusts signed it. The
limit: a thief with `ca.key` who reaches a site before the real rotation does can feed it another chain. Only an
out-of-band step repairs that, so an enrollment resets the site's trust.

## The signing key

Bounding a retired key by round number or by epoch alone fails: the signer chooses those fields, and a site accepts
records of earlier epochs after a restore. So the bound is both an epoch and a version. The rotation's transaction
compares the round record, and each commit compares the trust key, so no version falls between the two keys. A retired
key can still sign another record for a version up to its bound. Using that needs a site that is behind that version,
and also a trusted TLS certificate.

New private keys go to each replica directly. Passing them through etcd or from peers would serve a replica that is down,
but would also hand them to whoever stole a `replica.pem`. So these rotations need every replica, and the token's does not.

## The authority

The released CA has a path length of 0, which forbids an ordinary cross-certificate. A self-issued one (same name, new
key) is exempt under RFC 5280, and OpenSSL accepts it: the sites of a 0.1.0 federation connected after missing two
rotations. Replicas do not rely on it. They trust both CAs, change certificates, and then drop the former CA. Neither etcd
nor an `SSLContext` can drop a CA, and open connections would survive anyway, so a replica restarts inside its process
when `ca.pem` changes.

Measured on 3 replicas made by 0.1.0, on loopback and an overloaded machine, command start included: authority 28 s and
21 s, signing key 6 s, token 5 s.

## The browser

Constraining the CA itself would forbid `replace --address` to a new host, and would not help existing federations. A
second certificate on the API port cannot be selected, because browsers and sites send the same server name.
`dashboard-ca.pem` is instead another self-signed certificate of the same key, with critical name constraints. Imported
into Chromium, it accepted a replica's host and refused a sibling host with `ERR_CERT_INVALID`. Firefox was not tried.

## A rotation after a restore

The bound of a retired key is the cluster's latest version. After the restore of an old backup that is too low: the key
had also signed the dropped versions. Sites could no longer export them, and a newer backup restored into a cluster whose
latest version no site accepted.

| Option | Outcome |
|---|---|
| Let a retired key sign any version of an earlier epoch | Not built. Its thief could then sign any version under an old epoch, for good |
| Ask the administrator for the highest version that was ever committed | Not built. After a lost cluster, nobody knows it |
| **Keep the bound on the network. Accept any former key from a site's own disk or a backup, and let `restore` sign those versions again** | Chosen. Manifests and their hashes do not change, and it also repairs clusters that release 0.2.0 left in this state |

## What a site accepts

A version from the network needs the signing key of its time, or a later one. One from a disk or a backup may have any key of the chain. Replicas present
each new authority certified by its predecessor, so a site that pins a former one can still connect.
