# An MPEG-TS packet with a declared length above 60 kB overflows the heap

- **Found by:** a developer (a model), with a restored property test of the demultiplexer.
- **Symptom:** The test process aborts with `malloc(): corrupted top size`.
- **Cause:** The ingest set libavformat's `max_packet_size` to 60,000, and a PES header can declare 65,535 bytes.
  The library appears to limit its buffer by the option and to fill it by the header; its source was not read.
- **Fix:** The option is 65,536.
- **Cost:** The first part of a large picture is passed on 5.5 kB later.
- **Test:** `packet_with_the_largest_declared_length_stays_intact`, `payload_survives_any_split`
