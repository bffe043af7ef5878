package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.VariableMappings;
import io.tierflow.bpmn.index.ElementIndexer;
import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Creates the listeners of a node from its XML. */
record ListenerCompiler(ActivityCompiler activities, ElementIndexer indexer) {
  /** Attaches the listeners of {@code xml} to {@code owner}, and returns them. */
  List<Listener> compileListeners(FlowNode owner, XmlElement xml) throws ModelException {
    List<Listener> listeners = new ArrayList<>();
    Map<Listener.Event, Listener> firstListeners = new EnumMap<>(Listener.Event.class);
    Map<Listener.Event, Listener> lastListeners = new EnumMap<>(Listener.Event.class);
    for (String list : List.of("executionListeners", "taskListeners")) {
      for (XmlElement item : xml.getExtensionItems(list)) {
        Listener listener = createListener(owner, xml, item);
        Listener previous = lastListeners.put(listener.getEvent(), listener);
        if (previous == null) {
          firstListeners.put(listener.getEvent(), listener);
        } else {
          previous.next = listener;
        }
        listeners.add(listener);
      }
    }
    owner.firstListeners = listeners.isEmpty() ? null : firstListeners;
    return listeners;
  }

  private Listener createListener(FlowNode owner, XmlElement xml, XmlElement item)
      throws ModelException {
    Listener.Event event = parseEvent(xml, item);
    ElementHeader header =
        new ElementHeader(
            indexer.assignIndex(owner.getId()),
            owner.getId(),
            owner.getName(),
            item.getType(),
            owner,
            VariableMappings.NONE,
            VariableMappings.NONE);
    return new Listener(header, event, activities.compileJob(xml, item));
  }

  private static Listener.Event parseEvent(XmlElement owner, XmlElement item)
      throws ModelException {
    List<String> names =
        Stream.of(Listener.Event.values())
            .filter(event -> event.isTaskEvent() == item.getType().equals("taskListener"))
            .map(event -> event.name().toLowerCase(Locale.ROOT))
            .toList();
    String name = item.getAttribute("eventType");
    if (!names.contains(name)) {
      throw owner.createProblem(
          "a zeebe:%s with the eventType '%s' is not supported. Use one of %s"
              .formatted(item.getType(), name, String.join(", ", names)));
    }
    return Listener.Event.valueOf(name.toUpperCase(Locale.ROOT));
  }
}
