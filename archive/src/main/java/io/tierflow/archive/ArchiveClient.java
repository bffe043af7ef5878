package io.tierflow.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls one store on behalf of an event loop, to which it is confined. No failure of the store
 * stops the node, and no callback runs after {@link #close}.
 */
public final class ArchiveClient {
  /** The calls that one partition overlaps, so that the store's latency does not set its rate. */
  public static final int MAX_CONCURRENT_CALL_COUNT = 8;

  /** The same for a restore, which competes with no client and may take all threads of its node. */
  public static final int MAX_CONCURRENT_RESTORE_CALL_COUNT = 16;

  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long SLOW_CALL_SECONDS = 20;
  private static final long UNREADABLE_FILE_NANOS = SECONDS.toNanos(20);

  /** Blocking work, which must be safe to repeat. */
  public interface Call<T> {
    T run(BackupRepository repository) throws IOException;
  }

  /** A {@link Call} without a result. */
  public interface Action {
    void run(BackupRepository repository) throws IOException;
  }

  private final EventLoop loop;
  private final Executor pool;
  private final Supplier<BackupRepository> repositories;
  private final Map<Call<?>, Exception> failureByCall = new LinkedHashMap<>();
  private final Map<Call<?>, Long> startNanosByCall = new HashMap<>();

  /** Since when the store has answered a listing after each failure of the call. */
  private final Map<Call<?>, Long> unreadableNanosByCall = new HashMap<>();

  private boolean detectsUnreadableFiles;
  private volatile boolean isClosed;

  ArchiveClient(EventLoop loop, Executor pool, Supplier<BackupRepository> repositories) {
    this.loop = loop;
    this.pool = pool;
    this.repositories = repositories;
  }

  public static Call<Boolean> toCall(Action action) {
    return repository -> {
      action.run(repository);
      return true;
    };
  }

  /** The message of a file system's exception is often only the path. */
  public static String describeFailure(Exception failure) {
    return failure instanceof FileSystemException || failure.getMessage() == null
        ? failure.toString()
        : failure.getMessage();
  }

  /**
   * For a client that only reads: a call that keeps failing while the store answers listings is no
   * outage, and fails permanently with an {@link UnreadableFileException}.
   */
  public void detectUnreadableFiles() {
    detectsUnreadableFiles = true;
  }

  public <T> void callOnce(Call<T> call, Consumer<T> onSuccess, Consumer<String> onFailure) {
    submitCall(call, onSuccess, failure -> onFailure.accept(describeFailure(failure)));
  }

  /** {@link #getFailure} tells why it takes long. */
  public <T> void callUntilSuccess(Call<T> call, Consumer<T> onSuccess) {
    repeatCall(call, onSuccess, null);
  }

  /** Repeats {@code call} through outages, but passes a permanent failure to {@code onFailure}. */
  public <T> void callUntilAnswered(
      Call<T> call, Consumer<T> onSuccess, Consumer<String> onFailure) {
    repeatCall(call, onSuccess, failure -> onFailure.accept(describeFailure(failure)));
  }

  /** Like {@link #callUntilAnswered}, for a caller that needs the type of the failure. */
  public void runUntilAnswered(Action action, Runnable onSuccess, Consumer<Exception> onFailure) {
    repeatCall(toCall(action), _ -> onSuccess.run(), onFailure);
  }

  private <T> void repeatCall(
      Call<T> call, Consumer<T> onSuccess, @Nullable Consumer<Exception> onPermanentFailure) {
    Consumer<Exception> onFailure =
        failure -> {
          if (onPermanentFailure != null && isPermanent(failure)) {
            forgetFailure(call);
            onPermanentFailure.accept(failure);
          } else {
            failureByCall.put(call, failure);
            runLater(RETRY_DELAY_NANOS, () -> repeatCall(call, onSuccess, onPermanentFailure));
          }
        };
    submitCall(
        call,
        result -> {
          forgetFailure(call);
          onSuccess.accept(result);
        },
        failure -> {
          if (detectsUnreadableFiles && !isPermanent(failure)) {
            classifyFailure(call, failure, onFailure);
          } else {
            onFailure.accept(failure);
          }
        });
  }

  private void classifyFailure(Call<?> call, Exception failure, Consumer<Exception> onFailure) {
    long failureNanos = loop.getMonotonicNanos();
    failureByCall.putIfAbsent(call, failure);
    submitCall(
        toCall(BackupRepository::listBackups),
        _ -> {
          long startNanos =
              unreadableNanosByCall.computeIfAbsent(call, _ -> loop.getMonotonicNanos());
          onFailure.accept(
              failureNanos - startNanos >= UNREADABLE_FILE_NANOS
                  ? new UnreadableFileException(failure)
                  : failure);
        },
        _ -> {
          unreadableNanosByCall.remove(call);
          onFailure.accept(failure);
        });
  }

  private void forgetFailure(Call<?> call) {
    failureByCall.remove(call);
    unreadableNanosByCall.remove(call);
  }

  /** An invalid or unreadable file, or a location that this node's environment cannot open. */
  private static boolean isPermanent(Exception failure) {
    return failure instanceof InvalidBackupException
        || failure instanceof UnreadableFileException
        || failure instanceof IllegalArgumentException;
  }

  private <T> void submitCall(Call<T> call, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    startNanosByCall.put(call, loop.getMonotonicNanos());
    pool.execute(() -> {
      if (!isClosed) {
        Runnable continuation = runCall(call, onSuccess, onFailure);
        loop.execute(() -> {
          startNanosByCall.remove(call);
          runUnlessClosed(continuation);
        });
      }
    });
  }

  public void runLater(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, () -> runUnlessClosed(task));
  }

  /** Returns why a call is being repeated or takes long, or the empty string. */
  public String getFailure() {
    long slowNanos = loop.getMonotonicNanos() - SECONDS.toNanos(SLOW_CALL_SECONDS);
    boolean isSlow = startNanosByCall.values().stream().anyMatch(nanos -> nanos < slowNanos);
    return isSlow && failureByCall.isEmpty()
        ? "the store has not answered for %d s".formatted(SLOW_CALL_SECONDS)
        : findFailure(_ -> true);
  }

  /** Returns why a call is being repeated although the store answers, or the empty string. */
  public String getPermanentFailure() {
    return findFailure(ArchiveClient::isPermanent);
  }

  private String findFailure(Predicate<Exception> condition) {
    return failureByCall.values().stream()
        .filter(condition)
        .findFirst()
        .map(ArchiveClient::describeFailure)
        .orElse("");
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void close() {
    isClosed = true;
  }

  private <T> Runnable runCall(Call<T> call, Consumer<T> onSuccess, Consumer<Exception> onFailure) {
    try {
      T result = call.run(repositories.get());
      return () -> onSuccess.accept(result);
    } catch (IOException | RuntimeException failure) {
      return () -> onFailure.accept(failure);
    }
  }

  private void runUnlessClosed(Runnable task) {
    if (!isClosed) {
      task.run();
    }
  }
}
