package io.tierflow.audit.checker;

import io.tierflow.audit.history.Event;
import io.tierflow.audit.history.Kind;
import io.tierflow.audit.history.State;
import io.tierflow.audit.history.Step;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compares the exported events of an instance with what its clients saw. */
record ExportChecks(CaseHistory history, Report report) {
  void checkInstance(RecordedInstance recorded, @Nullable ExportedInstance exported) {
    boolean isEqual =
        exported != null
            && exported.state.equals(recorded.state())
            && (recorded.model().equals("task")
                ? hasEqualTask(recorded, exported)
                : hasEqualJobs(exported) && hasEqualMessages(exported));
    report.addCheck(
        Promise.EVENTS_EQUAL_RECORD,
        isEqual,
        () ->
            "case %d has %s, and the export %s"
                .formatted(history.getEvents().getFirst().getCaseId(), recorded, exported));
  }

  private boolean hasEqualTask(RecordedInstance recorded, ExportedInstance exported) {
    boolean isOpen = recorded.state().equals("ACTIVE");
    return List.copyOf(exported.userTaskStates.values())
            .equals(List.of(isOpen ? "CREATED" : "COMPLETED"))
        && exported.tokenCounts.equals(isOpen ? Map.of("review", 1) : Map.of())
        && TaskChecks.findAcknowledgedClaims(history).stream()
            .allMatch(token -> exported.assignee.equals(String.valueOf(token)));
  }

  /** Only a cancellation can end a job that no worker has received. */
  private boolean hasEqualJobs(ExportedInstance exported) {
    if (exported.level.equals("INSTANCES")) {
      return exported.jobStates.isEmpty();
    }
    Set<Long> deliveredKeys =
        history.getEvents(Kind.DELIVERY).stream().map(Event::getKey).collect(Collectors.toSet());
    return exported.jobStates.keySet().containsAll(deliveredKeys)
        && history.getEvents(Kind.COMPLETE).stream()
            .filter(CaseHistory::isAcknowledged)
            .allMatch(completion -> "COMPLETED".equals(exported.jobStates.get(completion.getKey())))
        && exported.jobStates.entrySet().stream()
            .allMatch(job ->
                job.getValue().equals("COMPLETED")
                    ? deliveredKeys.contains(job.getKey())
                    : history.isCancelled());
  }

  private boolean hasEqualMessages(ExportedInstance exported) {
    State state = history.findFinalState().orElse(null);
    return state == null
        || exported.level.equals("INSTANCES")
        || (hasEqualLoop(exported, "local", CaseHistory.getMessages(state, Step.LOCAL))
            && hasEqualLoop(exported, "remote", CaseHistory.getMessages(state, Step.REMOTE))
            && (!exported.level.equals("VARIABLES")
                || exported
                    .listValues
                    .getOrDefault("completions", "")
                    .startsWith(formatTokens(state.getCompletionsList()))));
  }

  /** The creation writes the list once, and each message once more. */
  private static boolean hasEqualLoop(
      ExportedInstance exported, String loop, List<Integer> tokens) {
    String variable = loop + "Messages";
    return exported.completionCountsByElement.getOrDefault(loop + "Wait", 0) == tokens.size()
        && (!exported.level.equals("VARIABLES")
            || (formatTokens(tokens).equals(exported.listValues.get(variable))
                && exported.listWriteCounts.getOrDefault(variable, 0) == tokens.size() + 1));
  }

  private static String formatTokens(List<Integer> tokens) {
    return tokens.stream().map(token -> token + ",").collect(Collectors.joining());
  }
}
