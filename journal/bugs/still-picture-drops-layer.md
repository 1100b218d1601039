# A still picture cost an enhancement layer

- **Found by:** a developer, which is a model, while recording chunk sizes.
- **Symptom:** A layer had no frames until the next keyframe. On a still picture of the generated pitch at 360p, layer 2 lacked 10 of 30 chunks.
  After a cut from colour bars, the base layer also held its picture for two to three chunks.
- **Cause:** A frame of a still picture costs the difference between its quantizer and the finest so far, which the size models do not
  describe. Frames of 50 bytes made them optimistic, and one at quantizer 5 then took 57,400 bytes of a chunk's 15,052. It was discarded.
- **Fix:** A frame above the allowance, or above 60 % of a window, is encoded again from the same reference, with a quantizer that aims
  at half of that limit.
- **Failed:** Retrying every such frame. After a cut to pure noise, the coarsest frames fit one by one and exhausted the window, and
  the base layer had fewer than 35 distinct pictures of 45. A cut or keyframe that would need more than the largest quantizer is discarded as
  before, so that the next keyframe lowers the height.
- **Result:** On five clips at 360p and at 720p, the payloads that lacked frames fell from 76 to 0. The mean rates of the moving
  clip changed by at most 1 % of the nominal ones.
- **Cost:** One copy of the reference per frame, and a second attempt for an oversized one. At 360p, 8 s of video took 9.9 to 12.3 s of CPU time
  with it and 9.5 to 11.6 s without, in seven runs each on a loaded host.
- **Test:** `every_layer_keeps_its_frames_in_a_still_picture_and_at_the_cut_to_it`
