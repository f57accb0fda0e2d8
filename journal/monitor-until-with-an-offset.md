# `site monitor --until` crashed on an offset, and took a local time for UTC

**Found by** an independent test of the clients.

**How it showed.** `--until $(date -Iseconds)` ended in a traceback. Without the offset, the window of a site in New York whose data has offsets ended four hours early.

**Cause.** The option was subtracted from the stored times as it was.

**Fix.** `convert_end_time` puts it on the events' clock. If the data's offsets fit several zones, the latest instant counts, as for a date. An offset is refused for local times of an unknown zone. Dropping it was rejected, because `date -u` would then be silently wrong.

**Cost.** A job that passed UTC without an offset must add `+00:00`.

**Tests.** `test_the_windows_end_is_converted_to_the_clock_of_the_events`, and the refusal in `test_each_defect_is_a_finding_and_chance_is_none`.
