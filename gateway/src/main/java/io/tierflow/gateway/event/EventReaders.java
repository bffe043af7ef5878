package io.tierflow.gateway.event;

import io.tierflow.protocol.event.ReadRequest;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.EventAnswer;
import io.tierflow.protocol.schema.LeaderHint;
import io.tierflow.protocol.schema.Metadata;
import io.tierflow.runtime.LoopContext;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The open event streams of one node. Confined to the loop of its context. */
public final class EventReaders {
  /** The control group, called on the loop. */
  public interface Control {
    void submitRequest(
        ControlRequest request, long timeoutMillis, Consumer<ControlResponse> callback);
  }

  final LoopContext context;
  final Supplier<Metadata> metadata;
  final IntFunction<@Nullable LeaderHint> leaders;
  final Control control;
  private final Map<Long, EventReader> readersById = new HashMap<>();

  public EventReaders(
      LoopContext context,
      Supplier<Metadata> metadata,
      IntFunction<@Nullable LeaderHint> leaders,
      Control control) {
    this.context = context;
    this.metadata = metadata;
    this.leaders = leaders;
    this.control = control;
  }

  public EventReader openReader(ReadRequest request, EventReader.Listener listener) {
    long readerId = context.random().nextLong();
    EventReader reader = new EventReader(this, readerId, request.getConsumer(), listener);
    readersById.put(readerId, reader);
    reader.start(request);
    return reader;
  }

  public void onAnswer(EventAnswer answer) {
    EventReader reader = readersById.get(answer.getReaderId());
    if (reader != null) {
      reader.onAnswer(answer);
    }
  }

  void removeReader(long readerId) {
    readersById.remove(readerId);
  }
}
