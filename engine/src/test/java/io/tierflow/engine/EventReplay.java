package io.tierflow.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierflow.protocol.EventPages;
import io.tierflow.protocol.Keys;
import io.tierflow.protocol.event.Element;
import io.tierflow.protocol.event.Event;
import io.tierflow.protocol.event.Incident;
import io.tierflow.protocol.event.Instance;
import io.tierflow.protocol.event.Job;
import io.tierflow.protocol.event.UserTask;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A plain consumer: the state of each running instance, as its events describe it. */
final class EventReplay {
  /** {@code variables} has those of the process's own scope. */
  record State(
      Map<String, Integer> tokens,
      Set<Long> elementKeys,
      Set<Long> jobKeys,
      Set<Long> incidentKeys,
      Map<String, String> variables) {
    State() {
      this(new TreeMap<>(), new TreeSet<>(), new TreeSet<>(), new TreeSet<>(), new TreeMap<>());
    }
  }

  final List<Event> events = new ArrayList<>();
  final Set<Long> userTaskKeys = new TreeSet<>();

  /** The sums of the deltas, which an instance's end does not reset. None is 0. */
  final Map<Long, Map<String, Integer>> tokenSumsByInstance = new TreeMap<>();

  private final MemoryCluster cluster;
  private final Map<Long, State> statesByInstance = new TreeMap<>();
  private final Map<Integer, String> lastIdBySlot = new HashMap<>();
  private int pageCount;

  /** Reads the pages that are written from now on. */
  EventReplay(MemoryCluster cluster) {
    this.cluster = cluster;
    pageCount = cluster.eventPages.size();
  }

  Map<Long, State> readStates() {
    while (pageCount < cluster.eventPages.size()) {
      EventPages.decodeEvents(cluster.eventPages.get(pageCount++)).forEach(this::applyEvent);
    }
    return statesByInstance;
  }

  List<Event> readEvents() {
    readStates();
    return events;
  }

  private void applyEvent(Event event) {
    events.add(event);
    String lastId = lastIdBySlot.put(Keys.getSlot(event.getInstanceKey()), event.getId());
    assertThat(event.getId()).isGreaterThan(lastId == null ? "" : lastId);
    Map<String, Integer> tokenSums =
        tokenSumsByInstance.computeIfAbsent(event.getInstanceKey(), _ -> new TreeMap<>());
    if (event.hasInstance() && event.getInstance().getAction() == Instance.Action.STARTED) {
      tokenSums.clear();
      statesByInstance.computeIfAbsent(event.getInstanceKey(), _ -> new State()).tokens().clear();
    } else if (event.hasInstance() && event.getInstance().getAction() != Instance.Action.MIGRATED) {
      statesByInstance.remove(event.getInstanceKey());
    }
    State state = statesByInstance.getOrDefault(event.getInstanceKey(), new State());
    boolean isKnown = statesByInstance.containsKey(event.getInstanceKey());
    event
        .getTokens()
        .getDeltasMap()
        .forEach((id, delta) -> {
          Integer count = state.tokens().merge(id, delta, Integer::sum);
          state.tokens().remove(id, 0);
          tokenSums.merge(id, delta, Integer::sum);
          tokenSums.remove(id, 0);
          assertThat(!isKnown || count >= 0).as("tokens after %s", event).isTrue();
        });
    switch (event.getChangeCase()) {
      case ELEMENT ->
          setMember(
              state.elementKeys(),
              event.getElement().getKey(),
              Set.of(Element.Action.ACTIVATED, Element.Action.MIGRATED)
                  .contains(event.getElement().getAction()));
      case JOB ->
          setMember(
              state.jobKeys(),
              event.getJob().getKey(),
              !Set.of(Job.State.COMPLETED, Job.State.CANCELED, Job.State.ERROR_THROWN)
                  .contains(event.getJob().getState()));
      case INCIDENT ->
          setMember(
              state.incidentKeys(),
              event.getIncident().getKey(),
              event.getIncident().getState() == Incident.State.ACTIVE);
      case USER_TASK ->
          setMember(
              userTaskKeys,
              event.getUserTask().getKey(),
              event.getUserTask().getState() == UserTask.State.CREATED);
      case VARIABLE -> {
        if (event.getVariable().getScopeKey() == event.getInstanceKey()) {
          state.variables().put(event.getVariable().getName(), event.getVariable().getValue());
        }
      }
      default -> {}
    }
  }

  private static void setMember(Set<Long> keys, long key, boolean isMember) {
    if (isMember) {
      keys.add(key);
    } else {
      keys.remove(key);
    }
  }
}
