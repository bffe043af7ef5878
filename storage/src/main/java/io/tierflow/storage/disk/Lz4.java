package io.tierflow.storage.disk;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.RocksDB;

/**
 * LZ4's block format, through the functions that RocksDB's library exports. They access no memory
 * outside of their arguments, which may be on the heap.
 */
public final class Lz4 {
  private static final MethodHandle COMPRESS =
      findFunction("LZ4_compress_default", ADDRESS, ADDRESS, JAVA_INT, JAVA_INT);
  private static final MethodHandle DECOMPRESS =
      findFunction(
          "LZ4_decompress_safe_usingDict", ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, ADDRESS, JAVA_INT);
  private static final MethodHandle GET_STATE_SIZE = findFunction("LZ4_sizeofState");
  private static final MethodHandle LOAD_DICTIONARY =
      findFunction("LZ4_loadDict", ADDRESS, ADDRESS, JAVA_INT);
  private static final MethodHandle COMPRESS_WITH_STATE =
      findFunction(
          "LZ4_compress_fast_continue", ADDRESS, ADDRESS, ADDRESS, JAVA_INT, JAVA_INT, JAVA_INT);

  private Lz4() {}

  /** Compresses independent inputs that may refer to one dictionary, on one thread at a time. */
  public static final class DictionaryCompressor {
    /** Takes a fifth less time than the default of 1, and the results are 1% larger. */
    private static final int ACCELERATION = 2;

    private final MemorySegment dictionaryMemory;

    /** Points into {@link #dictionaryMemory}. A compression changes a state, so it gets a copy. */
    private final MemorySegment loadedState;

    private final MemorySegment state;

    public DictionaryCompressor(int maxDictionaryBytes) {
      Arena arena = Arena.ofAuto();
      int stateBytes = callFunction(() -> (int) GET_STATE_SIZE.invokeExact());
      dictionaryMemory = arena.allocate(maxDictionaryBytes);
      loadedState = arena.allocate(stateBytes, Long.BYTES);
      state = arena.allocate(stateBytes, Long.BYTES);
    }

    public void loadDictionary(MemorySegment dictionary) {
      dictionaryMemory.copyFrom(dictionary);
      callFunction(() ->
          (int) LOAD_DICTIONARY.invokeExact(loadedState, dictionaryMemory, getSize(dictionary)));
    }

    /** Like {@link Lz4#compressBytes}. */
    public int compressBytes(MemorySegment source, MemorySegment target) {
      state.copyFrom(loadedState);
      return callFunction(() ->
          (int)
              COMPRESS_WITH_STATE.invokeExact(
                  state, source, target, getSize(source), getSize(target), ACCELERATION));
    }
  }

  /** Returns the size of the result, or 0 if it does not fit {@code target}. */
  public static int compressBytes(MemorySegment source, MemorySegment target) {
    return callFunction(
        () -> (int) COMPRESS.invokeExact(source, target, getSize(source), getSize(target)));
  }

  /** Returns whether the result fills {@code target} exactly. {@code dictionary} may be empty. */
  public static boolean decompressBytes(
      MemorySegment source, MemorySegment target, MemorySegment dictionary) {
    return getSize(target)
        == callFunction(() ->
            (int)
                DECOMPRESS.invokeExact(
                    source,
                    target,
                    getSize(source),
                    getSize(target),
                    dictionary,
                    getSize(dictionary)));
  }

  private static int getSize(MemorySegment bytes) {
    return Math.toIntExact(bytes.byteSize());
  }

  private static int callFunction(Libc.Call call) {
    return (int) Libc.call(call);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, MemoryLayout... parameters) {
    RocksDB.loadLibrary();
    return Linker.nativeLinker()
        .downcallHandle(
            SymbolLookup.loaderLookup().findOrThrow(name),
            FunctionDescriptor.of(JAVA_INT, parameters),
            Linker.Option.critical(true));
  }
}
