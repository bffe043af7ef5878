package io.tierflow.gateway.deployment;

import io.tierflow.bpmn.InvalidModelException;
import io.tierflow.bpmn.json.UnicodeText;
import java.util.List;
import java.util.stream.Collectors;

/** What the check of a deployment has found in each of its resources, in their order. */
public record DeploymentReport(List<ResourceReport> resources) {
  /** A gRPC status has space for a little more. */
  private static final int MAX_SHORT_REFUSAL_BYTES = 1_900;

  private static final int MAX_REFUSAL_LENGTH = 64 << 10;

  /** A problem refuses the deployment, and a warning names a part without effect. */
  public record ResourceReport(String name, List<String> problems, List<String> warnings) {}

  public int getProblemCount() {
    return resources.stream().mapToInt(resource -> resource.problems().size()).sum();
  }

  /** Returns the problems as one message. A long one starts with a hint, as it may be cut off. */
  String describeRefusal() {
    String causes =
        resources.stream()
            .filter(resource -> !resource.problems().isEmpty())
            .map(resource ->
                new InvalidModelException(resource.name(), resource.problems()).getMessage())
            .collect(Collectors.joining(". "));
    return UnicodeText.exceedsUtf8Length(causes, MAX_SHORT_REFUSAL_BYTES)
        ? "The deployment has %d problems, which 'tierflow deploy --dry-run' lists. %s"
            .formatted(getProblemCount(), UnicodeText.truncateText(causes, MAX_REFUSAL_LENGTH))
        : causes;
  }
}
