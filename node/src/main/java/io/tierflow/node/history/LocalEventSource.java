package io.tierflow.node.history;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tierflow.gateway.event.EventBatch;
import io.tierflow.gateway.event.EventReader;
import io.tierflow.history.stream.EventSource;
import io.tierflow.history.stream.PermanentFailureException;
import io.tierflow.node.core.NodeCore;
import io.tierflow.protocol.event.AcknowledgeRequest;
import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.event.ReadResponse;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.HistoryOperation;
import io.tierflow.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives a thread that may block the streams of this node's {@link EventReader}s. Thread-safe. */
final class LocalEventSource {
  private static final long CONTROL_TIMEOUT_MILLIS = 10_000;

  /** A batch, or else the cause of the stream's end. */
  private record Delivery(@Nullable EventBatch batch, String cause, boolean isPermanent) {}

  private final EventLoop loop;
  private final NodeCore core;
  private volatile boolean isDiskNearlyFull;

  LocalEventSource(EventLoop loop, NodeCore core) {
    this.loop = loop;
    this.core = core;
  }

  LocalStream openStream(ReadRequest request) {
    LocalStream stream = new LocalStream();
    loop.execute(() -> {
      stream.reader = core.getEventReaders().openReader(request, stream);
      stream.reader.requestBatch();
    });
    return stream;
  }

  /** {@code callback} runs on the loop. */
  void acknowledgeCursor(AcknowledgeRequest request, Consumer<ControlResponse> callback) {
    submitOperation(HistoryOperation.newBuilder().setAcknowledge(request), callback);
  }

  /** Ends the retention of events for {@code name}, unless the request is lost. */
  void deleteConsumer(String name) {
    submitOperation(HistoryOperation.newBuilder().setDeleteConsumer(name), _ -> {});
  }

  void setDiskNearlyFull(boolean isNearlyFull) {
    isDiskNearlyFull = isNearlyFull;
  }

  /** Whether some node refuses work, which an acknowledgement may end. */
  boolean isDiskNearlyFull() {
    return isDiskNearlyFull;
  }

  /** {@code callback} runs on the loop. */
  void submitOperation(HistoryOperation.Builder operation, Consumer<ControlResponse> callback) {
    submitRequest(ControlRequest.newBuilder().setHistory(operation).build(), callback);
  }

  /** {@code callback} runs on the loop. */
  void submitRequest(ControlRequest request, Consumer<ControlResponse> callback) {
    loop.execute(
        () -> core.getControlPlane().submitRequest(request, CONTROL_TIMEOUT_MILLIS, callback));
  }

  /** It holds one batch, and asks for the next one meanwhile. */
  final class LocalStream implements EventSource.EventStream, EventReader.Listener {
    private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
    private Iterator<ReadResponse> responses = Collections.emptyIterator();
    private final List<Runnable> refreshCallbacks = new ArrayList<>();

    /** Confined to the loop. */
    private @Nullable EventReader reader;

    @Override
    public void onBatch(EventBatch batch) {
      deliveries.add(new Delivery(batch, "", false));
    }

    @Override
    public void onFailure(String cause, boolean isPermanent) {
      deliveries.add(new Delivery(null, cause, isPermanent));
    }

    @Override
    public @Nullable ReadResponse pollResponse(Duration timeout)
        throws IOException, InterruptedException {
      if (responses.hasNext()) {
        return responses.next();
      }
      Delivery delivery = deliveries.poll(timeout.toNanos(), NANOSECONDS);
      if (delivery == null) {
        return null;
      }
      if (delivery.batch() == null) {
        deliveries.add(delivery);
        if (delivery.isPermanent()) {
          throw new PermanentFailureException(delivery.cause());
        }
        throw new IOException(delivery.cause());
      }
      callReader(EventReader::requestBatch);
      responses = delivery.batch().decodeResponses();
      refreshCallbacks.addAll(delivery.batch().refreshCallbacks());
      return responses.next();
    }

    @Override
    public boolean isWriteAwaited() {
      return !responses.hasNext() && !refreshCallbacks.isEmpty();
    }

    @Override
    public void onResponsesWritten() {
      if (!responses.hasNext()) {
        refreshCallbacks.forEach(Runnable::run);
        refreshCallbacks.clear();
      }
    }

    /** Runs {@code callback} once the sink has all that {@code slot} has committed, if ever. */
    void refreshSlot(int slot, Runnable callback) {
      callReader(opened -> opened.refreshSlot(slot, callback));
    }

    @Override
    public void close() {
      callReader(EventReader::close);
    }

    private void callReader(Consumer<EventReader> call) {
      loop.execute(() -> {
        if (reader != null) {
          call.accept(reader);
        }
      });
    }
  }
}
