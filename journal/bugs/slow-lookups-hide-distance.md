# With slow name lookups or a long round trip, a bank never learned which aggregator is near

**Found by.** The developers, by reading the timeouts.

**Cause.** The probe had 0.5 s for the lookup and the TCP handshake, and began both anew each time. An aggregator without a measurement counts as near, so a bank could prefer one at a round trip of 2 s for good.
A return to the first choice had 1.5 s for three round trips, and each failed one cost a handshake.

**Fix.** Probes share the connection's resolver, which keeps the result of a late lookup. Their timeout doubles up to 4 s, and they no longer delay a failover. A return gets six round trips.

**Test.** `test_round_trip_is_measured_although_each_name_lookup_outlasts_a_probe`.
