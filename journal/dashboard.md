# Keeping the dashboard quick over a year of versions

## Problem

The learning curves come from the sites' validation metrics, which are in the manifests. A year has 52,560 manifests,
and a test manifest with 1,000 updates is 451 kB. The dashboard runs inside a replica, on the event loop that also
takes uploads, so it must not disturb a round.

Times are the best of 30 in CPU time, on one core of a shared AMD EPYC machine, for that manifest
(`tests/admin/large_history.py`).

## Options

| Option | First page load | Each new version | Verdict |
|---|---|---|---|
| Decode every manifest | 52,560 × 8.3 ms = 440 s and 24 GB read (calculated) | 8.3 ms | Not built |
| Keep a metrics series in the metadata store | Quick | One more write in the commit | Not built: a second copy to back up, restore and keep consistent, for display only |
| Sample 128 evenly spaced versions | 128 reads | 64 reads (counted over 100 successive versions): the positions shift with the latest version | Rejected on that count |
| **Sample multiples of a power of two, and cache the points** | 104 reads | 1 read | Chosen |

Two changes, each by itself:

- Sampling cuts the reads of a first load from 52,560 to 104.
- Decoding into a struct that has only `heads.*.metrics` cuts one read from 8.3 ms to 0.14 ms, because msgspec skips
  the updates without building them. That is short enough to stay on the event loop.

On a real replica with etcd, seeded with 52,560 signed versions without updates, the first curve request took 1.7 s, a
repeated one 14 ms, and the status 28 ms (one run, wall time, load average above 100).

The cost of sampling is that a short dip or stale period can fall between two points. The "Last 100" range and the
strip of recent rounds show every version.

## Other decisions

- **Polling, not a push channel.** The status is 242 kB of JSON at 1,000 sites, and a round takes minutes. A hidden tab
  does not poll, and history is fetched only when the version changes.
- **HTTP Basic authentication, with the token as the password.** It puts the page itself behind the credential, with no
  session, cookie or login form. A browser resends Basic credentials on cross-site requests, so the administration API
  accepts only bearer tokens, and the dashboard has only GET routes.
- **No chart library and no build step.** The two charts are about 150 lines of SVG construction. Every string goes
  through `append` or `setAttribute`, and the content security policy requires Trusted Types, so a later use of
  `innerHTML` fails in the browser test. That test names a site `<img src=x onerror=alert(1)>` and a task `__proto__`.

## What the first real run showed

With 240 sites, one task's curve had no band and the rare task's curve fell sharply when three of its sites crashed.
Both come from which sites report: sites suppress metrics over few positives, so some curves rest on
one site, and the mean jumps when the set of reporting sites changes. Each card now says how many sites its figure is
over.

## Dead things looked healthy

A trial with faults showed a green header above a dead replica's data, with no warning for 33 s after SIGSTOP. The page
learned of a failure only when a request failed, and the status waited in one queue with history reads.

- The header now follows the age of the last status, on a timer: after 5 s it says "No connection" and grays the page.
  The status has its own loop.
- Basic authentication is gone: it has no sign-out, and a page cannot tell a wrong token from none. A session cookie would
  need a signing key, expiry and revocation. The tab instead keeps the token in session storage and sends it as a bearer
  token, so a rotation signs everyone out. The static files are public, and contain no data.
- Sampling had omitted the best version of 5 of 11 tasks. The replica's ranking now adds that point to each curve.
- The affinity map is an HTML table, because the scaled SVG had 5 px text on a phone and cut long names.

Playwright could not drive Debian's Firefox ESR: it sends `emulation.setMediaFeaturesOverride`, which that release does
not know. The tests speak WebDriver BiDi to Firefox directly, which needs no driver program.

## Redrawing without losing the selection

Each poll replaced whole tables, which cleared selected text every 2 s.

| Option | Verdict |
|---|---|
| Redraw a part only when its inputs change | It was in use for some parts. The table of sites changes at every poll ("Last seen"), so it cannot work there. Removed |
| Skip a redraw while the part holds a selection | Not built: a forgotten selection would freeze the data, and the page would look live |
| **Update the existing nodes to match the new ones** | Chosen. About 30 lines, and one way to draw. Rows and cards match by key. A chart is replaced whole, because its listeners refer to its elements |

A node that moves still loses its selection, so the outcomes of contributing sites, which alternate in every round, now
sort as one.

## Why a head is stale

The page derived the missing sites from those that were still registered, so it could not name a revoked site or one that
had withdrawn. The replica now computes one `TaskStatus` for the page, `mtfed status` and the simulator, from the same
`select_label_counts` that plans a round. For "since when", the manifest of the head's last change was considered: it
lacks the sites that left while the head still had its quorum. A site's record therefore stores the time of its
revocation and of each withdrawal. A withdrawal that release 0.2.0 recorded has no such entry, and is not listed.
