package io.tierflow.bpmn.xml;

import static java.util.Objects.requireNonNull;

import io.tierflow.bpmn.json.UnicodeText;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Collects the problems that refuse one resource, and the warnings that do not. */
public final class ModelReport {
  /** Of problems, and of warnings. */
  private static final int MAX_ENTRY_COUNT = 1_000;

  private static final int MAX_ENTRY_LENGTH = 1_000;

  /** A check or a part of a compilation. */
  @FunctionalInterface
  public interface Step {
    void run() throws ModelException;
  }

  private final Set<String> problems = new LinkedHashSet<>();
  private final Set<String> warnings = new LinkedHashSet<>();
  private final Set<String> invalidOwners = new HashSet<>();
  private final Map<String, Integer> levelByFeature = new TreeMap<>();

  public void addProblem(ModelException problem) {
    boolean isOwnerReported = problem.owner != null && !invalidOwners.add(problem.owner);
    if (!(isOwnerReported && problem.isOmission)) {
      addEntry(problems, requireNonNull(problem.getMessage()));
    }
  }

  public void addProblem(XmlElement element, String problem) {
    addProblem(element.createProblem(problem));
  }

  public void addWarning(XmlElement element, String warning) {
    addEntry(warnings, element.describeOwner() + ": " + warning);
  }

  /**
   * Records the use of a {@code feature} that feature level {@code level} has introduced. The
   * gateway refuses the resource below that level, so a result never depends on the cluster.
   */
  public void requireFeatureLevel(int level, String feature) {
    levelByFeature.put(feature, level);
  }

  /** Runs {@code step}, records its problem, and returns whether it had none. */
  public boolean tryStep(Step step) {
    try {
      step.run();
      return true;
    } catch (ModelException e) {
      addProblem(e);
      return false;
    }
  }

  public boolean hasProblems() {
    return !problems.isEmpty();
  }

  public boolean hasProblem(XmlElement element) {
    return hasProblems() && invalidOwners.contains(element.describeOwner());
  }

  public List<String> getProblems() {
    return List.copyOf(problems);
  }

  public List<String> getWarnings() {
    return List.copyOf(warnings);
  }

  public Map<String, Integer> getLevelByFeature() {
    return Collections.unmodifiableMap(levelByFeature);
  }

  private static void addEntry(Set<String> entries, String text) {
    entries.add(
        entries.size() < MAX_ENTRY_COUNT
            ? UnicodeText.truncateText(text, MAX_ENTRY_LENGTH)
            : "the list ends after " + MAX_ENTRY_COUNT + " entries");
  }
}
