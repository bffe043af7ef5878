package io.tierflow.simulation.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A random process with one token. In each state, messages race with a timer or a completion, and
 * the winner appends its label to the variable {@code trace}.
 *
 * <p>Message channel {@code c} has the name {@code m<c % 2>} and the correlation key in the
 * variable {@code key<c / 2>}. The main correlation key is {@code key0}.
 */
record RandomStateGraph(String processId, StartKind startKind, List<State> states) {
  static final int CHANNEL_COUNT = 6;
  static final int TIMER_LABEL = -1;
  static final int JOB_LABEL = -2;

  /** The triggers that are not message channels. */
  static final int TIMER = -1;

  static final int COMPLETION = -2;

  enum StartKind {
    CREATION,
    CALL_ACTIVITY,
    MESSAGE,
    KEYLESS_MESSAGE,
    SIGNAL
  }

  enum StateKind {
    EVENT_GATEWAY,
    RECEIVE_TASK,
    USER_TASK,
    SERVICE_TASK
  }

  /** {@code trigger} is a channel, {@link #TIMER} or {@link #COMPLETION}. */
  record Edge(int trigger, int targetIndex) {}

  /** The first edge is a message. Timers and workers only move the token forward. */
  record State(StateKind kind, List<Edge> edges, int timerMillis) {
    @Nullable Edge findEdge(int trigger) {
      return edges.stream().filter(edge -> edge.trigger() == trigger).findFirst().orElse(null);
    }
  }

  static RandomStateGraph generateGraph(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    int stateCount = random.nextInt(2, 7);
    int[] channels = random.ints(0, CHANNEL_COUNT).distinct().limit(random.nextInt(2, 5)).toArray();
    List<State> states =
        IntStream.range(0, stateCount)
            .mapToObj(index -> generateState(random, channels, index, stateCount))
            .toList();
    StartKind startKind = StartKind.values()[Math.max(0, random.nextInt(-2, 5))];
    return new RandomStateGraph("graph" + seed, startKind, states);
  }

  private static State generateState(
      RandomGenerator random, int[] channels, int index, int stateCount) {
    boolean isLast = index == stateCount - 1;
    StateKind kind = StateKind.values()[random.nextInt(isLast ? 3 : 4)];
    List<Edge> edges = new ArrayList<>();
    random
        .ints(0, channels.length)
        .distinct()
        .limit(kind == StateKind.EVENT_GATEWAY ? 2 : random.nextInt(1, 3))
        .boxed()
        .toList()
        .forEach(choice -> edges.add(new Edge(channels[choice], random.nextInt(stateCount))));
    if (kind == StateKind.USER_TASK) {
      edges.add(new Edge(COMPLETION, random.nextInt(stateCount)));
    } else if (kind == StateKind.SERVICE_TASK) {
      edges.add(new Edge(COMPLETION, random.nextInt(index + 1, stateCount)));
    }
    if (!isLast && random.nextBoolean()) {
      edges.add(new Edge(TIMER, random.nextInt(index + 1, stateCount)));
    }
    return new State(kind, edges, random.nextInt(1, random.nextBoolean() ? 100 : 1_500));
  }

  static String getMessageName(int channel) {
    return "m" + channel % 2;
  }

  static int getKeyIndex(int channel) {
    return channel / 2;
  }

  List<Integer> getChannels() {
    return states.stream()
        .flatMap(state -> state.edges().stream())
        .map(Edge::trigger)
        .filter(trigger -> trigger >= 0)
        .distinct()
        .toList();
  }

  /** Returns the id of the process that a client starts. */
  String getRootProcessId() {
    return startKind == StartKind.CALL_ACTIVITY ? processId + "-caller" : processId;
  }

  List<String> getProcessIds() {
    return startKind == StartKind.CALL_ACTIVITY
        ? List.of(processId, getRootProcessId())
        : List.of(processId);
  }

  /** Returns the name of the start message or signal. */
  String getStartName() {
    return processId + "-start";
  }

  String formatXml() {
    String messages =
        IntStream.range(0, CHANNEL_COUNT)
            .mapToObj(channel ->
                "<message id='c%d' name='%s'>%s</message>"
                    .formatted(
                        channel,
                        getMessageName(channel),
                        formatExtensions(
                            "<zeebe:subscription correlationKey='=key%d'/>"
                                .formatted(getKeyIndex(channel)))))
            .collect(Collectors.joining());
    String startDefinition =
        switch (startKind) {
          case CREATION, CALL_ACTIVITY -> "";
          case MESSAGE, KEYLESS_MESSAGE -> "<messageEventDefinition messageRef='startMessage'/>";
          case SIGNAL -> "<signalEventDefinition signalRef='startSignal'/>";
        };
    String body =
        IntStream.range(0, states.size()).mapToObj(this::formatState).collect(Collectors.joining());
    String caller =
        formatProcess(
            getRootProcessId(),
            "<startEvent id='callerStart'/><callActivity id='call'>%s</callActivity>%s"
                .formatted(
                    formatExtensions("<zeebe:calledElement processId='" + processId + "'/>"),
                    formatFlow("callerStart", "call")));
    return """
    <definitions xmlns='http://www.omg.org/spec/BPMN/20100524/MODEL' id='definitions'
        xmlns:zeebe='http://camunda.org/schema/zeebe/1.0' targetNamespace='simulation'>
    %s%s%s<message id='startMessage' name='%s'/><signal id='startSignal' name='%s'/>
    </definitions>
    """
        .formatted(
            formatProcess(
                processId,
                "<startEvent id='start'>%s</startEvent>%s%s"
                    .formatted(startDefinition, formatFlow("start", "s0"), body)),
            startKind == StartKind.CALL_ACTIVITY ? caller : "",
            messages,
            getStartName(),
            getStartName());
  }

  private String formatState(int index) {
    State state = states.get(index);
    String id = "s" + index;
    Edge first = state.edges().getFirst();
    StringBuilder xml = new StringBuilder();
    xml.append(
        switch (state.kind()) {
          case EVENT_GATEWAY -> "<eventBasedGateway id='%s'/>".formatted(id);
          case RECEIVE_TASK ->
              "<receiveTask id='%s' messageRef='c%d'>%s</receiveTask>"
                  .formatted(id, first.trigger(), formatExtensions(formatAppend("value")));
          case USER_TASK ->
              "<userTask id='%s'>%s</userTask>"
                  .formatted(id, formatExtensions("<zeebe:userTask/>" + formatAppend("value")));
          case SERVICE_TASK ->
              "<serviceTask id='%s'>%s</serviceTask>"
                  .formatted(
                      id,
                      formatExtensions(
                          "<zeebe:taskDefinition type='work'/>" + formatAppend(JOB_LABEL)));
        });
    for (Edge edge : state.edges()) {
      String targetId = "s" + edge.targetIndex();
      if (edge.trigger() == COMPLETION
          || (state.kind() == StateKind.RECEIVE_TASK && edge.equals(first))) {
        xml.append(formatFlow(id, targetId));
        continue;
      }
      String eventId = id + "e" + edge.trigger();
      String content =
          edge.trigger() == TIMER
              ? formatExtensions(formatAppend(TIMER_LABEL))
                  + "<timerEventDefinition><timeDuration>PT%d.%03dS</timeDuration></timerEventDefinition>"
                      .formatted(state.timerMillis() / 1_000, state.timerMillis() % 1_000)
              : formatExtensions(formatAppend("value"))
                  + "<messageEventDefinition messageRef='c%d'/>".formatted(edge.trigger());
      xml.append(
          state.kind() == StateKind.EVENT_GATEWAY
              ? "<intermediateCatchEvent id='%s'>%s</intermediateCatchEvent>%s"
                  .formatted(eventId, content, formatFlow(id, eventId))
              : "<boundaryEvent id='%s' attachedToRef='%s'>%s</boundaryEvent>"
                  .formatted(eventId, id, content));
      xml.append(formatFlow(eventId, targetId));
    }
    return xml.toString();
  }

  private static String formatProcess(String id, String content) {
    String mainKey =
        "<zeebe:properties><zeebe:property name='tierflow:mainCorrelationKey' value='=key0'/></zeebe:properties>";
    return "<process id='%s' isExecutable='true'>%s%s</process>"
        .formatted(id, formatExtensions(mainKey), content);
  }

  private static String formatAppend(Object labelExpression) {
    return "<zeebe:ioMapping><zeebe:output source='=append(trace, %s)' target='trace'/></zeebe:ioMapping>"
        .formatted(labelExpression);
  }

  private static String formatExtensions(String content) {
    return "<extensionElements>" + content + "</extensionElements>";
  }

  private static String formatFlow(String sourceId, String targetId) {
    return "<sequenceFlow id='%s-%s' sourceRef='%s' targetRef='%s'/>"
        .formatted(sourceId, targetId, sourceId, targetId);
  }
}
