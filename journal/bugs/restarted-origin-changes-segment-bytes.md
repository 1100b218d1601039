# One HLS segment name had two contents

- **Found by** a tester, which is a model, on real processes.
- **Symptom:** The first segment of an origin that started late had other sound than at the other origins.
- **Cause:** The name covered the segment's chunks, and the audio codecs also read those around it.
- **Fix:** The name covers every chunk of the input, and a playlist starts only with a segment whose preceding chunk is present.
  Layers stay outside the name, so that a CDN can load a segment from an origin that has lost an enhancement.
- **Cost:** A playlist that does not start at chunk 0 can start one segment later.
- **Test:** `segments_with_one_name_have_the_same_chunks`.
