# IPFIX's sampling interval was taken for the rate (IN5)

**Found by** input tester (a model). `samplingPacketInterval` 1 with `samplingPacketSpace` 999 gave the rate 1, not 1,000.

**Cause.** A rate was the value of one field. RFC 5477 states it as a pair, or as a probability.

**Fix.** A rate is a fraction from all sampling fields of the row, computed in one place for both mappers. The same gap existed for
the time and flow intervals, `samplingSize` and `samplingProbability`. Half a pair, hash-based selection and two different rates are
refused. A packet interval without a space is still the rate, as documented before; it needs `--apply-sampling-rate`.

**Cost.** A fractional rate rounds each integer counter.

**Test.** In `tests/test_ingest_sampling.py`: `ipfix_sampling_fields`, `without_skipped_packets`, `without_one_rate`.
