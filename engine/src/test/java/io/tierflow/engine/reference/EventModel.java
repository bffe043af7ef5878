package io.tierflow.engine.reference;

import io.tierflow.engine.reference.Node.Kind;
import io.tierflow.engine.reference.Node.TriggerType;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * A generated model in which most message events are replaced by timers, signals, and messages
 * whose key is in another slot. The reference interpreter knows none of these.
 */
public final class EventModel {
  public static final String REMOTE_KEY = "remote";

  /** Timers count whole periods, and an offset that no other event of the model has. */
  public static final Duration PERIOD = Duration.ofHours(1);

  /** A message or signal that each active element with {@code ownerId} awaits. */
  public record NamedEvent(String ownerId, String name, boolean isSignal, String correlationKey) {}

  private final Random random;
  private final Instant start;
  private final Node process;
  private final List<NamedEvent> namedEvents = new ArrayList<>();
  private String xml;
  private int timerCount;

  public EventModel(Random random, Instant start) {
    this.random = random;
    this.start = start;
    process =
        Stream.generate(() -> ModelGenerator.generateProcess(random))
            .filter(candidate -> !mayLoopForever(candidate))
            .findFirst()
            .orElseThrow();
    xml = ModelWriter.writeDocument(process);
    replaceEvents(process, process);
  }

  public String getProcessId() {
    return process.id;
  }

  public String getXml() {
    return xml;
  }

  public List<NamedEvent> listEvents(Collection<String> activeElementIds) {
    return namedEvents.stream()
        .filter(event -> activeElementIds.contains(event.ownerId()))
        .toList();
  }

  /** Two event sub-processes can start each other by escalations, between which inputs may run. */
  private static boolean mayLoopForever(Node node) {
    long handlerCount =
        node.children.stream()
            .filter(child ->
                child.kind == Kind.EVENT_SUB_PROCESS
                    && child.trigger.type() == TriggerType.ESCALATION
                    && !child.trigger.isInterrupting())
            .count();
    return handlerCount > 1
        || node.children.stream().anyMatch(EventModel::mayLoopForever)
        || (node.inner != null && mayLoopForever(node.inner));
  }

  private void replaceEvents(Node node, Node container) {
    if (node.kind != Kind.BOUNDARY) {
      replaceEvent(node, node.kind == Kind.EVENT_SUB_PROCESS ? container : node);
    }
    node.boundaryEvents.forEach(event -> replaceEvent(event, node));
    node.children.forEach(child -> replaceEvents(child, node));
    if (node.inner != null) {
      replaceEvents(node.inner, node);
    }
  }

  private void replaceEvent(Node node, Node owner) {
    if (node.trigger == null || node.trigger.type() != TriggerType.MESSAGE) {
      return;
    }
    String original = "<messageEventDefinition messageRef='message_" + node.id + "'/>";
    switch (random.nextInt(7)) {
      case 0 ->
          namedEvents.add(new NamedEvent(owner.id, node.id, false, ModelWriter.CORRELATION_KEY));
      case 1 -> {
        xml =
            xml.replaceFirst(
                "(<message id='message_" + node.id + "'.*?=\")\\w+", "$1" + REMOTE_KEY);
        namedEvents.add(new NamedEvent(owner.id, node.id, false, REMOTE_KEY));
      }
      case 2 -> {
        xml =
            xml.replace(original, "<signalEventDefinition signalRef='signal_" + node.id + "'/>")
                .replace(
                    "</definitions>",
                    "<signal id='signal_%1$s' name='%1$s'/></definitions>".formatted(node.id));
        namedEvents.add(new NamedEvent(owner.id, node.id, true, node.id));
      }
      default -> xml = xml.replace(original, formatTimer(node.trigger.isInterrupting()));
    }
  }

  private String formatTimer(boolean isInterrupting) {
    Duration offset = Duration.ofSeconds(10L * (1 + (++timerCount * 37 % 101)));
    Duration duration = PERIOD.multipliedBy(random.nextInt(3)).plus(offset);
    String template = "<timerEventDefinition><%1$s>%2$s</%1$s></timerEventDefinition>";
    if (random.nextBoolean()) {
      return template.formatted(
          "timeDate", start.plus(duration.plus(PERIOD.multipliedBy(random.nextInt(4)))));
    }
    return isInterrupting
        ? template.formatted("timeDuration", duration)
        : template.formatted("timeCycle", "R2/" + duration);
  }
}
