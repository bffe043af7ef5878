package io.tierflow.storage.state;

import static java.lang.foreign.MemorySegment.NULL;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import io.tierflow.storage.disk.Libc;
import io.tierflow.storage.state.table.TableMerger;
import io.tierflow.storage.state.table.TableSummary;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandles;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;

/**
 * Hands merged tables to RocksDB through its interface for remote compactions, which only the C API
 * has. RocksDB calls it on the thread of {@code compactFiles}, and then renames and opens the
 * files, checks their record counts, and installs them as it does its own. The messages have the
 * syntax of its option strings, with text in hexadecimal.
 */
@SuppressWarnings("restricted")
final class CompactionService {
  private static final int SUCCESS = 0;
  private static final int USE_LOCAL = 3;
  private static final String MESSAGE_VERSION = "\1\0\0\0";
  private static final Pattern INPUT_FILES = Pattern.compile("input_files=([0-9A-F:]+);");
  private static final HexFormat HEX = HexFormat.of().withUpperCase();
  private static final ThreadLocal<@Nullable Offer> OFFERS = new ThreadLocal<>();

  private static final MemorySegment NAME = Arena.global().allocateFrom("tierflow");
  private static final MemorySegment ON_SCHEDULE =
      createCallback(
          "onSchedule", FunctionDescriptor.of(ADDRESS, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG));
  private static final MemorySegment ON_WAIT =
      createCallback("onWait", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS));
  private static final MemorySegment ON_INSTALLATION =
      createCallback("onInstallation", FunctionDescriptor.ofVoid(ADDRESS, ADDRESS, JAVA_INT));

  /** Applies to the compactions of its thread until it is closed. */
  static final class Offer implements AutoCloseable {
    private final Set<String> encodedInputNames;
    private final byte @Nullable [] message;
    private final Runnable onDeclined;
    private final Runnable onRenamed;

    private Offer(
        Set<String> encodedInputNames,
        byte @Nullable [] message,
        Runnable onDeclined,
        Runnable onRenamed) {
      this.encodedInputNames = encodedInputNames;
      this.message = message;
      this.onDeclined = onDeclined;
      this.onRenamed = onRenamed;
    }

    @Override
    public void close() {
      OFFERS.remove();
    }
  }

  private CompactionService() {}

  /** Requires that RocksDB's library is loaded. */
  static DBOptions createOptions() {
    Object service =
        callFunction(
            "rocksdb_compactionservice_create",
            FunctionDescriptor.of(
                ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS, ADDRESS),
            List.of(NULL, NULL, ON_SCHEDULE, NAME, ON_WAIT, NULL, ON_INSTALLATION));
    try (Options options = new Options()) {
      // The C API's options are a struct whose only member is what this handle points to.
      callFunction(
          "rocksdb_options_set_compaction_service",
          FunctionDescriptor.ofVoid(JAVA_LONG, ADDRESS),
          List.of(options.getNativeHandle(), requireNonNull(service)));
      return new DBOptions(options);
    }
  }

  /**
   * RocksDB takes {@code result} if it compacts exactly the files {@code inputNames}. It may add
   * files that overlap them. Before it merges by itself, {@code onDeclined} runs, and must not
   * throw. If it takes {@code result}, {@code onRenamed} runs after the outputs have their final
   * names and before the manifest lists them, and must not throw either.
   */
  static Offer offerResult(
      Set<String> inputNames,
      TableMerger.@Nullable Result result,
      Runnable onDeclined,
      Runnable onRenamed) {
    Offer offer =
        new Offer(
            inputNames.stream().map(CompactionService::encodeText).collect(toSet()),
            result == null ? null : encodeResult(result).getBytes(US_ASCII),
            onDeclined,
            onRenamed);
    OFFERS.set(offer);
    return offer;
  }

  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // RocksDB calls it.
  private static @Nullable MemorySegment onSchedule(
      MemorySegment state, MemorySegment job, MemorySegment request, long requestBytes) {
    Matcher inputFiles =
        INPUT_FILES.matcher(
            new String(request.reinterpret(requestBytes).toArray(JAVA_BYTE), US_ASCII));
    Offer offer = OFFERS.get();
    boolean isAccepted =
        offer != null
            && offer.message != null
            && inputFiles.find()
            && offer.encodedInputNames.equals(
                Set.copyOf(List.of(inputFiles.group(1).split(":", -1))));
    if (offer != null && !isAccepted) {
      offer.onDeclined.run();
    }
    try (Arena arena = Arena.ofConfined()) {
      return (MemorySegment)
          callFunction(
              "rocksdb_compactionservice_scheduleresponse_create",
              FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_INT, ADDRESS),
              List.of(NAME, isAccepted ? SUCCESS : USE_LOCAL, arena.allocate(ADDRESS)));
    }
  }

  /** RocksDB frees the message. */
  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // RocksDB calls it.
  private static int onWait(
      MemorySegment state, MemorySegment jobId, MemorySegment result, MemorySegment resultBytes) {
    byte[] message = requireNonNull(requireNonNull(OFFERS.get()).message);
    MemorySegment copy = Libc.allocateMemory(message.length, Long.BYTES);
    result.reinterpret(Long.BYTES).set(ADDRESS, 0, copy.copyFrom(MemorySegment.ofArray(message)));
    resultBytes.reinterpret(Long.BYTES).set(JAVA_LONG, 0, message.length);
    return SUCCESS;
  }

  @SuppressWarnings({"UnusedMethod", "UnusedVariable"}) // RocksDB calls it.
  private static void onInstallation(MemorySegment state, MemorySegment jobId, int status) {
    if (status == SUCCESS) {
      requireNonNull(OFFERS.get()).onRenamed.run();
    }
  }

  private static String encodeResult(TableMerger.Result result) {
    List<TableSummary> outputs = result.outputs();
    String counts =
        "num_output_records=%s;num_output_files=%s"
            .formatted(outputs.stream().mapToLong(TableSummary::recordCount).sum(), outputs.size());
    StringBuilder message =
        new StringBuilder(MESSAGE_VERSION)
            .append(
                "stats={has_accurate_num_input_records=true;num_input_records=%s;%s};"
                    .formatted(result.inputRecordCount(), counts))
            .append(
                "internal_stats={output_level_stats={bytes_written=%s;%s}};"
                    .formatted(outputs.stream().mapToLong(TableSummary::sizeBytes).sum(), counts));
    if (!outputs.isEmpty()) {
      message
          .append(
              "output_path=" + encodeText(String.valueOf(outputs.getFirst().path().getParent())))
          .append(
              outputs.stream()
                  .map(CompactionService::encodeOutput)
                  .collect(joining("}}:{{", ";output_files={{{", "}}};")));
    }
    return message.toString();
  }

  /** Only level 0 is ordered by epoch number, but 0 would mean that it is unknown. */
  private static String encodeOutput(TableSummary table) {
    return String.join(
        ";",
        "file_name=" + encodeText(String.valueOf(table.path().getFileName())),
        "file_size=" + table.sizeBytes(),
        "smallest_internal_key=" + HEX.formatHex(table.smallestKey().toByteArray()),
        "largest_internal_key=" + HEX.formatHex(table.largestKey().toByteArray()),
        "smallest_seqno=" + table.smallestSequence(),
        "largest_seqno=" + table.largestSequence(),
        "epoch_number=1",
        "oldest_ancester_time=0",
        "file_creation_time=0",
        "paranoid_hash=0",
        "marked_for_compaction=false",
        "is_proximal_level_output=false",
        "file_checksum_func_name=" + encodeText("Unknown"),
        "unique_id=" + table.tableId() + ":" + Long.toUnsignedString(TableSummary.ID_SUFFIX),
        "table_properties={num_entries=" + table.recordCount() + "};");
  }

  private static String encodeText(String text) {
    return HEX.formatHex(text.getBytes(UTF_8));
  }

  private static MemorySegment createCallback(String name, FunctionDescriptor type) {
    try {
      return Linker.nativeLinker()
          .upcallStub(
              MethodHandles.lookup().findStatic(CompactionService.class, name, type.toMethodType()),
              type,
              Arena.global());
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("The method " + name + " is missing", e);
    }
  }

  private static @Nullable Object callFunction(
      String name, FunctionDescriptor type, List<Object> arguments) {
    try {
      return Linker.nativeLinker()
          .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), type)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("The call of " + name + " has failed", e);
    }
  }
}
