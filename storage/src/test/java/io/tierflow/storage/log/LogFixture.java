package io.tierflow.storage.log;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.LogEntry;
import io.tierflow.raft.spi.GroupLog;
import io.tierflow.raft.spi.LogStorage;
import io.tierflow.runtime.FreshnessToken;
import io.tierflow.runtime.testing.Scheduler;
import io.tierflow.runtime.testing.SimulatedFileStore;
import io.tierflow.runtime.testing.SimulatedProcess;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A log with small segments on a simulated disk. */
final class LogFixture {
  static final long DISK_ID = 77;
  static final LogSettings SETTINGS = new LogSettings(4096, 16_384, 64);
  private static final byte[] COMMON_TEXT =
      IntStream.range(0, 60).boxed().toList().toString().getBytes(US_ASCII);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  final Scheduler scheduler;
  final SimulatedFileStore files;
  final MemorySegment tokenMemory = FreshnessToken.allocateMemory();
  SimulatedProcess process;
  WriteAheadLog log;
  LogStorage.Session session;

  private final LogSettings settings;
  private final int featureLevel;
  private final SplittableRandom tokenRandom;

  LogFixture(long seed) {
    this(seed, SETTINGS);
  }

  LogFixture(long seed, LogSettings settings) {
    this(seed, settings, 4);
  }

  /** From level 5, the entries are compressible. */
  LogFixture(long seed, LogSettings settings, int featureLevel) {
    this.featureLevel = featureLevel;
    this.settings = settings;
    tokenRandom = new SplittableRandom(seed);
    scheduler = new Scheduler(seed);
    files = new SimulatedFileStore(scheduler.getRandom());
    restartProcess();
  }

  void restartProcess() {
    restartProcess(SimulatedProcess::createConcurrentExecutor);
  }

  void restartProcess(Function<SimulatedProcess, Executor> backgroundPoolFactory) {
    if (process != null) {
      process.terminateProcess(SimulatedProcess.Termination.KILL);
    }
    process = new SimulatedProcess(scheduler, 0);
    log =
        WriteAheadLog.open(
            RecoveredLog.recoverLog(files, settings, DISK_ID, Runnable::run),
            process.createSerialExecutor(),
            process.createConcurrentExecutor(),
            backgroundPoolFactory.apply(process),
            new FreshnessToken(tokenMemory, 1, tokenRandom));
    log.raiseVersion(featureLevel);
    session = log.openSession(process.createEventLoop());
  }

  GroupLog openGroup(int groupId) {
    return session.openLog(groupId, () -> {});
  }

  LogEntry createEntry(long index, long term, int payloadBytes) {
    byte[] payload = new byte[payloadBytes];
    scheduler.getRandom().nextBytes(payload);
    if (featureLevel >= 5) {
      // Only the dictionary has an earlier copy of this text.
      int textBytes = Math.min(COMMON_TEXT.length, payloadBytes / 2);
      System.arraycopy(COMMON_TEXT, 0, payload, 0, textBytes);
    }
    return LogEntry.newBuilder()
        .setIndex(index)
        .setTerm(term)
        .setMutations(ByteString.copyFrom(payload))
        .build();
  }

  /** Appends and syncs each entry separately. */
  List<LogEntry> appendEntries(GroupLog group, int entryCount) {
    List<LogEntry> entries = new ArrayList<>();
    for (int i = 0; i < entryCount; i++) {
      entries.add(createEntry(group.getLastIndex() + 1, 1, 200));
      group.appendEntry(entries.getLast());
      syncSession();
    }
    return entries;
  }

  void syncSession() {
    AtomicBoolean durable = new AtomicBoolean();
    session.syncLogs(() -> durable.set(true));
    scheduler.waitUntil("the sync completes", durable::get, TIMEOUT);
  }

  void runBackgroundTasks() {
    scheduler.runFor(TIMEOUT);
  }

  List<LogEntry> readAllEntries(GroupLog group) {
    AtomicReference<List<LogEntry>> result = new AtomicReference<>();
    group.readEntries(group.getBaseIndex() + 1, Integer.MAX_VALUE, result::set);
    scheduler.waitUntil("the read completes", () -> result.get() != null, TIMEOUT);
    return result.get();
  }

  List<String> listSegmentNames() {
    return SegmentFiles.listSequences(files).stream().map(SegmentFiles::formatName).toList();
  }
}
