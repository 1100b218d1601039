# An origin counted no unserved viewers behind one address

- **Found by** the dashboard's test.
- **Symptom:** with 20 viewers on one address and 6 base slots, about 14 reported `no_capacity`, but `audience_unserved_viewers`
  was 0 and the dashboard raised no capacity alarm.
- **Cause:** a base subscription beyond its network's share has a discounted value. The origin adds that discount to the
  `lowest_value` that it advertises to a network whose share is full. `Origin::count_viewers` used the value without that
  addition, so each of those viewers seemed able to outbid a child.
- **Fix:** `Relay::build_advertisement` takes the receiver, so the count uses the advertisement that the viewer is sent.
  No message changes.
- **Test:** `viewers_without_a_base_parent_are_counted_and_partial_sums_say_so`.
