package io.tierflow.engine.event;

import com.google.protobuf.ByteString;
import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.Transaction;
import io.tierflow.engine.definition.Definition;
import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Tokens;
import io.tierflow.protocol.event.Variable;
import io.tierflow.protocol.schema.EventPage;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The events and the net token changes of one run of a transaction, until they become pages. */
final class PendingEvents {
  private static final int MAX_PAGE_BYTES = 64 << 10;

  /** Keeps an event with the longest ids below 1 MiB. */
  private static final int MAX_DELTAS_PER_EVENT = 32;

  /** A migration can give {@code process} another definition before the event is written. */
  private record PendingEvent(Element process, Definition definition, Event.Builder event) {
    PendingEvent(Element process, Event.Builder event) {
      this(process, process.getDefinition(), event);
    }

    boolean hasContextOf(@Nullable PendingEvent other) {
      return other != null
          && process.equals(other.process)
          && definition.getKey() == other.definition.getKey();
    }
  }

  private static final class TokenDelta {
    final Element process;
    final FlowNode node;
    int count;

    TokenDelta(Element process, FlowNode node, int count) {
      this.process = process;
      this.node = node;
      this.count = count;
    }
  }

  private final WorkflowState state;
  private final EngineHost host;
  private final List<PendingEvent> events = new ArrayList<>(0);

  /** None has the count 0. */
  private final List<TokenDelta> deltas = new ArrayList<>(2);

  private boolean isSnapshot;

  PendingEvents(WorkflowState state, EngineHost host) {
    this.state = state;
    this.host = host;
  }

  /** Marks the events and the token changes that are added from now on. */
  void setSnapshot(boolean isSnapshot) {
    addTokenEvents();
    this.isSnapshot = isSnapshot;
  }

  /** An Instance needs only its action: a creation sets the other values after it has begun. */
  void addEvent(Element element, Event.Builder event) {
    events.add(new PendingEvent(element.getProcess(), event.setIsSnapshot(isSnapshot)));
    state.getBudget().chargeUnrepeatableBytes(event.build().getSerializedSize());
  }

  void addTokens(Element element, int count) {
    addTokens(element.getProcess(), element.getNode(), count);
  }

  /** Searches from the end, because most elements end in the step after their activation. */
  void addTokens(Element process, FlowNode node, int count) {
    for (int index = deltas.size() - 1; index >= 0; index--) {
      TokenDelta delta = deltas.get(index);
      if (delta.node.equals(node) && delta.process.equals(process)) {
        delta.count += count;
        if (delta.count == 0) {
          deltas.remove(index);
        }
        return;
      }
    }
    deltas.add(new TokenDelta(process, node, count));
  }

  void removeLastVariable(long scopeKey, String name) {
    for (int index = events.size() - 1; index >= 0; index--) {
      Variable variable = events.get(index).event().getVariable();
      if (variable.getScopeKey() == scopeKey && variable.getName().equals(name)) {
        events.remove(index);
        return;
      }
    }
  }

  void writePages() {
    if (events.isEmpty() && deltas.isEmpty()) {
      return;
    }
    addTokenEvents();
    EventPage.Builder page = EventPage.newBuilder();
    int pageBytes = 0;
    PendingEvent previous = null;
    for (PendingEvent pending : events) {
      if (pageBytes >= MAX_PAGE_BYTES) {
        writePage(page.build());
        page = EventPage.newBuilder();
        pageBytes = 0;
        previous = null;
      }
      Event event = completeEvent(pending, !pending.hasContextOf(previous));
      previous = pending;
      pageBytes += event.getSerializedSize();
      page.addEvents(event);
    }
    if (pageBytes > 0) {
      writePage(page.build());
    }
  }

  private void addTokenEvents() {
    for (int index = 0; index < deltas.size(); ) {
      Element process = deltas.get(index).process;
      Tokens.Builder tokens = Tokens.newBuilder();
      for (int end = Math.min(deltas.size(), index + MAX_DELTAS_PER_EVENT);
          index < end && deltas.get(index).process.equals(process);
          index++) {
        String elementId = EventDescriptions.limitText(deltas.get(index).node.getId());
        tokens.putDeltas(
            elementId, tokens.getDeltasOrDefault(elementId, 0) + deltas.get(index).count);
      }
      events.add(
          new PendingEvent(
              process, Event.newBuilder().setIsSnapshot(isSnapshot).setTokens(tokens)));
    }
    deltas.clear();
  }

  private Event completeEvent(PendingEvent pending, boolean hasNewContext) {
    Element process = pending.process();
    Event.Builder event = pending.event();
    if (event.hasInstance()) {
      event.setInstance(
          EventDescriptions.describeInstance(process, event.getInstance().getAction()));
    }
    if (hasNewContext) {
      event
          .setTimeMillis(state.getTransaction().getCalendarMillis())
          .setInstanceKey(process.getKey())
          .setRootInstanceKey(process.getInstance().getKey())
          .setDefinitionKey(pending.definition().getKey())
          .setProcessId(EventDescriptions.limitText(pending.definition().getProcessId()));
    }
    return event.build();
  }

  private void writePage(EventPage page) {
    Transaction transaction = state.getTransaction();
    ByteString key =
        EventPages.createKey(
            transaction.getSlot(),
            transaction.getCheckpoint(),
            Keys.getCounter(transaction.generateKey()));
    ByteString value = page.toByteString();
    transaction.put(key, value);
    transaction.runAfterSuccess(() -> host.addEventPage(key, value));
  }
}
