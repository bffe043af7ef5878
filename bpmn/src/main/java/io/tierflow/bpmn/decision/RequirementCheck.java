package io.tierflow.bpmn.decision;

import io.tierflow.bpmn.xml.ModelException;
import io.tierflow.bpmn.xml.ModelReport;
import io.tierflow.bpmn.xml.XmlElement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the references between decisions and business knowledge models, before the library follows
 * them. It visits every path, so their number is limited, which can be exponential in the graph's
 * size.
 */
final class RequirementCheck {
  private static final int MAX_DEPTH = 100;
  private static final int MAX_PATH_COUNT = 100_000;

  /** Of the paths that start at one element, including the empty one. */
  private record Paths(long count, int depth) {}

  private final Map<XmlElement, List<XmlElement>> requirementsByElement = new HashMap<>();
  private final Map<XmlElement, Paths> pathsByElement = new HashMap<>();
  private final Set<XmlElement> ancestors = new HashSet<>();

  private RequirementCheck() {}

  /** Throws if the library must not read the graph. */
  static void checkRequirements(List<XmlElement> elements, ModelReport report)
      throws ModelException {
    RequirementCheck check = new RequirementCheck();
    for (XmlElement element : elements) {
      check.requirementsByElement.put(element, resolveRequirements(element, report));
    }
    long pathCount = 0;
    for (XmlElement element : elements) {
      pathCount += check.countPaths(element).count();
      if (pathCount > MAX_PATH_COUNT) {
        throw element.createProblem(
            "with it the requirements form more than the limit of " + MAX_PATH_COUNT + " paths");
      }
    }
  }

  /** Removes each invalid reference, so that the library can still check the expressions. */
  private static List<XmlElement> resolveRequirements(XmlElement element, ModelReport report) {
    List<XmlElement> required = new ArrayList<>();
    for (XmlElement requirement : element.getChildren()) {
      boolean isKnowledge = requirement.getType().equals("knowledgeRequirement");
      XmlElement reference =
          requirement.findChild(isKnowledge ? "requiredKnowledge" : "requiredDecision");
      if (reference == null || requirement.getType().equals("authorityRequirement")) {
        continue;
      }
      String type = isKnowledge ? "businessKnowledgeModel" : "decision";
      String href = reference.getAttribute("href");
      XmlElement target = href.startsWith("#") ? element.findById(href.substring(1)) : null;
      if (target != null && target.getType().equals(type)) {
        required.add(target);
      } else {
        report.addProblem(
            element, "it requires '%s', which is no %s of this file".formatted(href, type));
        element.dom().removeChild(requirement.dom());
      }
    }
    return required;
  }

  private Paths countPaths(XmlElement element) throws ModelException {
    Paths known = pathsByElement.get(element);
    if (known != null) {
      return known;
    }
    if (!ancestors.add(element)) {
      throw element.createProblem("it requires itself, directly or through others");
    }
    checkDepth(element, ancestors.size());
    long count = 1;
    int depth = 1;
    for (XmlElement required : requirementsByElement.getOrDefault(element, List.of())) {
      Paths paths = countPaths(required);
      count = Math.min(count + paths.count(), MAX_PATH_COUNT + 1L);
      depth = Math.max(depth, paths.depth() + 1);
    }
    checkDepth(element, depth);
    ancestors.remove(element);
    Paths paths = new Paths(count, depth);
    pathsByElement.put(element, paths);
    return paths;
  }

  private static void checkDepth(XmlElement element, int depth) throws ModelException {
    if (depth > MAX_DEPTH) {
      throw element.createProblem(
          "it is in a chain of requirements longer than the limit of " + MAX_DEPTH);
    }
  }
}
