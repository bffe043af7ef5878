package io.tierflow.partition;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.Engine;
import io.tierflow.partition.command.PartitionState;
import io.tierflow.partition.commit.SlotDirectory;
import io.tierflow.protocol.Slots;
import io.tierflow.protocol.StorageKeys;
import io.tierflow.protocol.schema.DefinitionReferences;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.ReferenceScan;
import io.tierflow.protocol.schema.SlotRange;
import io.tierflow.runtime.KeyRange;
import io.tierflow.runtime.KeyValue;
import io.tierflow.runtime.KeyValueReader;
import io.tierflow.runtime.KeyValueStore;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one {@link ReferenceScan} for the served slots, at one page per tick. A reference can
 * move between the records of a slot, so a slot counts only if one snapshot has shown all of it.
 */
final class ReferenceScanner {
  private static final Logger LOG = LoggerFactory.getLogger(ReferenceScanner.class);
  private static final int PAGE_BYTES = 128 << 10;

  /**
   * A new snapshot flushes the write buffer, and an open one delays the release of disk space. It
   * is replaced at the first slot boundary after this age.
   */
  private static final long SNAPSHOT_LIFETIME_MILLIS = 30_000;

  private final PartitionState state;
  private final Engine engine;
  private final ReferenceScan scan;
  private final Runnable onFinished;
  private final BitSet scannedSlots = new BitSet(Slots.COUNT);
  private final Set<Long> referencedKeys = new HashSet<>();
  private KeyValueStore.@Nullable Snapshot snapshot;
  private List<SlotRange> snapshotSlots = List.of();
  private long snapshotExpiryMillis;
  private @Nullable DefinitionReferences result;

  /** Null while a step is in progress, and after a failure. */
  private @Nullable Runnable nextStep = this::continueScan;

  private boolean isClosed;
  private long pageCount;

  /** {@code lastKey} is null if the page ends its range. */
  private record Page(Set<Long> definitionKeys, @Nullable ByteString lastKey) {}

  ReferenceScanner(PartitionState state, Engine engine, ReferenceScan scan, Runnable onFinished) {
    this.state = state;
    this.engine = engine;
    this.scan = scan;
    this.onFinished = onFinished;
  }

  long getScanId() {
    return scan.getId();
  }

  @Nullable DefinitionReferences getResult() {
    return result;
  }

  void onTick() {
    Runnable step = nextStep;
    if (step != null && state.counters.deploymentSequence >= scan.getDeploymentSequence()) {
      nextStep = null;
      step.run();
    }
  }

  void close() {
    isClosed = true;
    closeSnapshot();
  }

  private void continueScan() {
    if (findUnscannedSlots(state.directory.getServingRanges()) != null) {
      result = null;
      state.pipeline.runAfterApply(this::openSnapshot);
      return;
    }
    if (result == null) {
      finishScan();
    }
    nextStep = this::continueScan;
  }

  private @Nullable SlotRange findUnscannedSlots(List<SlotRange> ranges) {
    for (SlotRange slots : ranges) {
      int start = scannedSlots.nextClearBit(slots.getStart());
      if (start < slots.getEnd()) {
        return Slots.createRange(start, slots.getEnd());
      }
    }
    return null;
  }

  /** Chooses the slots only now, because the store holds the records of served slots alone. */
  private void openSnapshot() {
    snapshotSlots = state.directory.getServingRanges();
    SlotRange slots = findUnscannedSlots(snapshotSlots);
    if (slots == null || isClosed) {
      nextStep = this::continueScan;
      return;
    }
    snapshot = state.session.getStore().createSnapshot();
    snapshotExpiryMillis = state.environment.getMonotonicMillis() + SNAPSHOT_LIFETIME_MILLIS;
    requestPage(snapshot, slots, SlotDirectory.getKeyRange(slots));
  }

  /** A closed snapshot appears empty, so its page is discarded. */
  private void requestPage(KeyValueReader reader, SlotRange slots, KeyRange range) {
    state.environment.searchScans.submitScan(
        () -> !state.ended && !isClosed,
        () -> readPage(reader, range),
        page ->
            page.ifPresentOrElse(
                read -> completePage(reader, slots, range, read), this::closeSnapshot));
  }

  /** Blocks. A record that cannot be decoded may hold any reference, so it stops the scan. */
  private Optional<Page> readPage(KeyValueReader reader, KeyRange range) {
    List<KeyValue> records = state.reader.scanSnapshot(reader, range, PAGE_BYTES);
    Set<Long> keys = new HashSet<>();
    try {
      records.forEach(record -> engine.findDefinitionKeys(record, keys::add));
    } catch (RuntimeException e) {
      LOG.error(
          "Partition {} cannot decode a record, so deleted definitions stay stored",
          state.getPartitionId(),
          e);
      return Optional.empty();
    }
    boolean isLast = KeyValue.sumSizeBytes(records) < PAGE_BYTES;
    return Optional.of(new Page(keys, isLast ? null : records.getLast().key()));
  }

  private void completePage(KeyValueReader reader, SlotRange slots, KeyRange range, Page page) {
    pageCount++;
    referencedKeys.addAll(page.definitionKeys());
    ByteString lastKey = page.lastKey();
    int endSlot = lastKey == null ? slots.getEnd() : StorageKeys.getSlotOrNamespace(lastKey);
    scannedSlots.set(slots.getStart(), endSlot);
    SlotRange nextSlots = findUnscannedSlots(snapshotSlots);
    boolean isExpired = state.environment.getMonotonicMillis() >= snapshotExpiryMillis;
    if (nextSlots == null || (isExpired && endSlot > slots.getStart())) {
      closeSnapshot();
      nextStep = this::continueScan;
    } else {
      KeyRange nextRange =
          lastKey == null ? SlotDirectory.getKeyRange(nextSlots) : range.getRangeAfter(lastKey);
      nextStep = () -> requestPage(reader, nextSlots, nextRange);
    }
  }

  private void finishScan() {
    result =
        DefinitionReferences.newBuilder()
            .setScanId(scan.getId())
            .setDurationMillis(TimeUnit.NANOSECONDS.toMillis(pageCount * PartitionHost.TICK_NANOS))
            .addAllSlots(state.directory.getServingRanges())
            .addAllDefinitionKeys(
                state.environment.metadata.getDeploymentsList().stream()
                    .filter(Deployment::hasDeletion)
                    .map(entry -> entry.getDeletion().getDefinition().getDefinitionKey())
                    .filter(referencedKeys::contains)
                    .toList())
            .build();
    if (scan.getId() >= state.counters.referenceScanId) {
      state.counters.referenceScanId = scan.getId();
      state.counters.referencedSealedKeys =
          state.environment.metadata.getDeploymentsList().stream()
              .flatMap(entry -> entry.getReclamation().getSealedList().stream())
              .flatMap(resource -> resource.getDefinitionKeysList().stream())
              .filter(referencedKeys::contains)
              .toList();
      state.pipeline.requestHeaderWrite();
    }
    onFinished.run();
  }

  private void closeSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }
}
