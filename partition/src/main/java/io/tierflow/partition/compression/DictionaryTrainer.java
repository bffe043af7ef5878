package io.tierflow.partition.compression;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Samples the written values in rounds, and derives a dictionary from each round. The rounds get
 * longer, so a new partition has a dictionary soon and an old one seldom spends CPU on training.
 */
final class DictionaryTrainer {
  private static final int SAMPLE_BYTES_PER_ROUND = 128 << 10;
  private static final int MAX_SAMPLE_BYTES = 4 << 10;
  private static final int DICTIONARY_BYTES = 4 << 10;

  /** A round then spans 256 MiB of values. */
  private static final int MAX_SAMPLING_INTERVAL = 2048;

  private static final int INTERVAL_GROWTH_FACTOR = 4;

  /** One sample in this many judges the result instead of training it. */
  private static final int VALIDATION_INTERVAL = 4;

  /** Dictionaries are never deleted, so a new one must be clearly better. */
  private static final int MIN_GAIN_PERCENT = 5;

  private List<ByteString> samples = new ArrayList<>();
  private int sampleBytes;

  /** One byte in this many is sampled. */
  private int samplingInterval;

  private long bytesToSkip;

  DictionaryTrainer(boolean hasDictionary) {
    samplingInterval = hasDictionary ? MAX_SAMPLING_INTERVAL / INTERVAL_GROWTH_FACTOR : 1;
  }

  void observeValue(ByteString value) {
    if (value.size() < ValueEncoder.MIN_VALUE_BYTES || isRoundComplete()) {
      return;
    }
    int sizeBytes = Math.min(value.size(), MAX_SAMPLE_BYTES);
    bytesToSkip -= sizeBytes;
    if (bytesToSkip < 0) {
      // A copy, because a substring would keep a large value alive.
      samples.add(ByteString.copyFrom(value.substring(0, sizeBytes).asReadOnlyByteBuffer()));
      sampleBytes += sizeBytes;
      bytesToSkip += (long) sizeBytes * samplingInterval;
    }
  }

  boolean isRoundComplete() {
    return sampleBytes >= SAMPLE_BYTES_PER_ROUND;
  }

  /** Returns the samples, and starts the next round. */
  List<ByteString> takeSamples() {
    List<ByteString> taken = samples;
    samples = new ArrayList<>();
    sampleBytes = 0;
    samplingInterval = Math.min(MAX_SAMPLING_INTERVAL, samplingInterval * INTERVAL_GROWTH_FACTOR);
    return taken;
  }

  /** Returns a successor of the current dictionary if it compresses better. Takes about 30 ms. */
  static Optional<ValueEncoder> trainSuccessor(
      int currentId, ByteString currentDictionary, List<ByteString> samples) {
    ValueEncoder current = new ValueEncoder(currentId, currentDictionary);
    List<byte[]> trainingSamples = new ArrayList<>();
    List<ByteString> validationSamples = new ArrayList<>();
    for (int index = 0; index < samples.size(); index++) {
      if (index % VALIDATION_INTERVAL == 0) {
        validationSamples.add(samples.get(index));
      } else {
        trainingSamples.add(samples.get(index).toByteArray());
      }
    }
    byte[] dictionary = new byte[DICTIONARY_BYTES];
    long sizeOrError = Zstd.trainFromBuffer(trainingSamples.toArray(byte[][]::new), dictionary);
    if (Zstd.isError(sizeOrError) || current.dictionaryId == ValueFormat.MAX_DICTIONARY_ID) {
      return Optional.empty();
    }
    ValueEncoder successor =
        new ValueEncoder(
            current.dictionaryId + 1, ByteString.copyFrom(dictionary, 0, (int) sizeOrError));
    boolean isBetter =
        sumEncodedBytes(successor, validationSamples) * 100
            <= sumEncodedBytes(current, validationSamples) * (100 - MIN_GAIN_PERCENT);
    return isBetter ? Optional.of(successor) : Optional.empty();
  }

  private static long sumEncodedBytes(ValueEncoder encoder, List<ByteString> values) {
    return values.stream().mapToLong(value -> encoder.encodeValue(value).size()).sum();
  }
}
