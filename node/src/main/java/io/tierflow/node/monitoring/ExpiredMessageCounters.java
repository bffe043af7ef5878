package io.tierflow.node.monitoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.HashMap;
import java.util.Map;

/** Counts expired messages by name. Clients choose the names, so their number is bounded. */
final class ExpiredMessageCounters {
  private static final int MAX_NAME_COUNT = 100;
  private static final int MAX_NAME_LENGTH = 128;

  /** The label of all further names. No message has an empty name. */
  private static final String OTHER_NAMES = "";

  private final MeterRegistry registry;
  private final Map<String, Counter> countersByName = new HashMap<>();
  private final Counter otherCounter;

  ExpiredMessageCounters(MeterRegistry registry) {
    this.registry = registry;
    otherCounter = createCounter(OTHER_NAMES);
  }

  synchronized void countMessages(String name, long messageCount) {
    Counter counter =
        countersByName.size() < MAX_NAME_COUNT && name.length() <= MAX_NAME_LENGTH
            ? countersByName.computeIfAbsent(name, this::createCounter)
            : countersByName.getOrDefault(name, otherCounter);
    counter.increment((double) messageCount);
  }

  private Counter createCounter(String name) {
    return registry.counter("tierflow.messages.expired", "name", name);
  }
}
