# An origin that resumed without an end made it stop new processes

Found by a tester, which is a model, on real processes. 5b53e60 did not have it.

**Symptom.** One of two origins' virtual machines was paused across an end. A viewer or publisher that started as it resumed exited for that end, which was 16 s older.

**Cause.** The process dated its start by that origin's clock, before either knew of the end. Such a reading outweighed the end's age, because the process itself may have slept since.

**Fix.** In a process's first 5 s, the age decides if it exceeds the uptime by more than 1.5 s.

**Cost.** A process whose clock omits a sleep that begins in those 5 s can miss an end. The bug remains if the resumed origin is the only one that a new process reaches for longer.

**Test.** `origin_that_resumes_without_an_end_does_not_date_new_processes_before_it`. The remaining case is an expected failure.

**A regression.** Another tester, also a model, showed that a new viewer ignored a later end if its ping waited 3 s in a queue. The age was compared with the
uptime at the ping's departure, and is now compared with that at the answer's arrival. `new_viewer_accepts_an_end_that_precedes_the_arrival_of_its_delayed_ping` shows it.
