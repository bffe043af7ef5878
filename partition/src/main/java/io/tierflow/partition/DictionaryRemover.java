package io.tierflow.partition;

import com.google.protobuf.ByteString;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.protocol.Mutations;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.Mutation;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the compression dictionaries of release 0.2.0, which hold fragments of variables. It
 * first rewrites the records that use them, one page per tick. No new value uses one, so one pass
 * suffices.
 *
 * <p>A rewrite stores the current value again, so it needs neither a transaction nor the overlay.
 * It omits each key that was written or deleted while its page was read.
 */
final class DictionaryRemover {
  private static final Logger LOG = LoggerFactory.getLogger(DictionaryRemover.class);
  private static final int PAGE_BYTES = 32 << 10;
  private static final KeyRange ENGINE_RECORDS =
      new KeyRange(
          StorageKeys.getPrefix(0), StorageKeys.getPrefix(StorageKeys.PARTITION_NAMESPACE));

  private final PartitionState state;
  private List<ByteString> dictionaryKeys = List.of();
  private boolean hasLoggedPause;

  /** Null while a step is in progress, and after the last. */
  private @Nullable Runnable nextStep = this::findDictionaries;

  /** {@code lastKey} is null if no record remained. */
  private record Page(List<KeyValue> decodedRecords, @Nullable ByteString lastKey) {}

  DictionaryRemover(PartitionState state) {
    this.state = state;
  }

  /** A rewritten record is larger, so the pass pauses while a copy of the state would not fit. */
  void onTick(long stateBytes) {
    if (!dictionaryKeys.isEmpty() && nextStep != null && !hasDiskSpace(stateBytes)) {
      if (!hasLoggedPause) {
        hasLoggedPause = true;
        LOG.warn(
            "Partition {} keeps its compression dictionaries until the nodes of all its replicas"
                + " are reachable and have disk space for a copy of its state",
            state.getPartitionId());
      }
      return;
    }
    Runnable step = nextStep;
    if (step != null && !state.environment.congestion.isCongested()) {
      nextStep = null;
      step.run();
    }
  }

  private boolean hasDiskSpace(long stateBytes) {
    return state.environment.getRewriteDiskBytes(state.getPartitionId()) >= stateBytes
        && !state.environment.hasNearlyFullDisk(state.getPartitionId());
  }

  private void findDictionaries() {
    state.runInBackground(
        state.reader::retainDictionaries,
        keys -> {
          dictionaryKeys = keys;
          if (!keys.isEmpty()) {
            nextStep = () -> requestPage(ENGINE_RECORDS);
          }
        });
  }

  private void requestPage(KeyRange range) {
    KeyValueReader store = state.session.getStore();
    state.pipeline.startRecording();
    state.pipeline.runAfterApply(() ->
        state.environment.searchScans.submitScan(
            () -> !state.ended, () -> readPage(store, range), page -> rewritePage(range, page)));
  }

  /** Blocks. */
  private Page readPage(KeyValueReader store, KeyRange range) {
    List<KeyValue> decodedRecords = new ArrayList<>();
    ByteString lastKey = null;
    long decodedBytes = 0;
    for (KeyValue stored : store.scan(List.of(range), Integer.MAX_VALUE, PAGE_BYTES).getFirst()) {
      lastKey = stored.key();
      ByteString value = state.reader.decodeDictionaryValue(stored.value());
      if (value != null) {
        decodedRecords.add(new KeyValue(lastKey, value));
        decodedBytes += value.size();
      }
      if (decodedBytes >= PAGE_BYTES) {
        break;
      }
    }
    return new Page(decodedRecords, lastKey);
  }

  private void rewritePage(KeyRange range, Page page) {
    NavigableMap<ByteString, ByteString> valuesByKey =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    page.decodedRecords().forEach(record -> valuesByKey.put(record.key(), record.value()));
    for (Mutation concurrent : state.pipeline.stopRecording()) {
      if (concurrent.hasRangeEnd()) {
        // A range can be empty, with its end before its start.
        valuesByKey
            .tailMap(concurrent.getKey())
            .keySet()
            .removeIf(key ->
                ByteString.unsignedLexicographicalComparator()
                        .compare(key, concurrent.getRangeEnd())
                    < 0);
      } else {
        valuesByKey.remove(concurrent.getKey());
      }
    }
    valuesByKey.forEach((key, value) ->
        state
            .pipeline
            .openEntry()
            .addMutation(Mutation.newBuilder().setKey(key).setValue(value).build()));
    ByteString lastKey = page.lastKey();
    if (lastKey == null) {
      LOG.info(
          "Partition {} deletes its {} compression dictionaries",
          state.getPartitionId(),
          dictionaryKeys.size());
      dictionaryKeys.forEach(
          key -> state.pipeline.openEntry().addMutation(Mutations.createDelete(key)));
    } else {
      nextStep = () -> requestPage(range.getRangeAfter(lastKey));
    }
  }
}
