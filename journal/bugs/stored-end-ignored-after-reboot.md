# After a reboot, an end was ignored or stopped the next broadcast

Found by a tester, which is a model, on real processes (`stored_end_ignored_after_reboot.py`).

**Symptom.** A standby that started 6 s before the end outlived it. With a slow wall clock
(`stored_end_stops_next_broadcast.py`), the next publisher exited.

**Cause.** An end applied by its age, which after a reboot came from the wall clock.

**Fix.** An end applies by its stream time. After a reboot its age is unknown. See
[broadcast-identity.md](../broadcast-identity.md).

**Cost.** The file changes. One of the first format has no stream time, so it applies by the wall clock until the next
end replaces it.

**Test.** `confirmed_end_outlasts_a_lost_disk_and_a_reboot_and_spares_the_next_broadcast`,
`reboot_loses_only_the_age_whatever_the_wall_clock_says`.
