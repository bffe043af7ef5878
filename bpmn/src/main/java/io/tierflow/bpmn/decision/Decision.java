package io.tierflow.bpmn.decision;

import io.tierflow.bpmn.expression.EvaluationException;
import io.tierflow.bpmn.expression.FeelSession;
import io.tierflow.bpmn.expression.LimitExceededException;
import io.tierflow.bpmn.expression.VariableLookup;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import org.camunda.dmn.parser.ParsedDecision;
import org.camunda.dmn.parser.ParsedDecisionTable;

/**
 * A decision with those that it requires. Immutable and thread-safe. Its evaluation is metered,
 * limited and moved to another thread exactly like that of one expression.
 */
public final class Decision {
  /** The cost of a rule whose first input entry is a constant that does not match. */
  private static final int RULE_COST = 40;

  private final ParsedDecision parsed;
  private final int ruleCount;
  private final String versionTag;
  private final List<Decision> requiredDecisions;
  private final Set<String> ownVariableNames;

  /** Of all business knowledge models of the graph, because an invocation may name any of them. */
  private final Set<String> knowledgeVariableNames;

  Decision(
      ParsedDecision parsed,
      String versionTag,
      List<Decision> requiredDecisions,
      Set<String> ownVariableNames,
      Set<String> knowledgeVariableNames) {
    this.parsed = parsed;
    ruleCount = parsed.logic() instanceof ParsedDecisionTable table ? table.rules().size() : 0;
    this.versionTag = versionTag;
    this.requiredDecisions = requiredDecisions;
    this.ownVariableNames = ownVariableNames;
    this.knowledgeVariableNames = knowledgeVariableNames;
  }

  public String getId() {
    return parsed.id();
  }

  public String getName() {
    // The library reads an empty attribute as null.
    return Objects.requireNonNullElse(parsed.name(), "");
  }

  /** Returns the value of {@code zeebe:versionTag}, or the empty string. */
  public String getVersionTag() {
    return versionTag;
  }

  /**
   * Returns the result as raw JSON, which is JSON null if no rule matches. The exception's message
   * names the decision that failed, and quotes no variable's value.
   */
  public byte[] evaluateJson(VariableLookup lookup, long nowMillis) throws EvaluationException {
    Set<Decision> decisions = collectDecisions();
    DecisionResult result;
    try {
      result =
          FeelSession.runSession(
              this,
              collectVariableNames(decisions, lookup),
              lookup,
              nowMillis,
              RULE_COST * decisions.stream().mapToLong(decision -> decision.ruleCount).sum(),
              session -> new DecisionEvaluation(session, parsed, false).computeResult());
    } catch (LimitExceededException e) {
      result = createFailure(e);
    }
    DecisionResult.Failure failure = result.failure();
    if (failure != null) {
      throw new EvaluationException(failure.message());
    }
    return result.outputJson();
  }

  /**
   * Like {@link #evaluateJson}, with the inputs, rules and results of all evaluated decisions. It
   * runs on the caller's thread, whatever it costs.
   */
  public DecisionResult traceEvaluation(VariableLookup lookup, long nowMillis) {
    try {
      FeelSession session =
          FeelSession.openSession(
              collectVariableNames(collectDecisions(), lookup), lookup, nowMillis);
      return new DecisionEvaluation(session, parsed, true).computeResult();
    } catch (LimitExceededException e) {
      return createFailure(e);
    }
  }

  ParsedDecision getParsed() {
    return parsed;
  }

  private DecisionResult createFailure(LimitExceededException cause) {
    return DecisionResult.createFailure(
        getId(), getId(), String.valueOf(cause.getMessage()), List.of());
  }

  /** Storing this set for each decision would take memory quadratic in the graph's size. */
  private Set<Decision> collectDecisions() {
    Set<Decision> decisions = new HashSet<>();
    for (Deque<Decision> pending = new ArrayDeque<>(List.of(this)); !pending.isEmpty(); ) {
      Decision decision = pending.pop();
      if (decisions.add(decision)) {
        pending.addAll(decision.requiredDecisions);
      }
    }
    return decisions;
  }

  private SortedSet<String> collectVariableNames(Set<Decision> decisions, VariableLookup lookup) {
    SortedSet<String> names = new TreeSet<>(knowledgeVariableNames);
    long visitedNameCount = names.size();
    for (Decision decision : decisions) {
      names.addAll(decision.ownVariableNames);
      visitedNameCount += decision.ownVariableNames.size();
    }
    lookup.chargeCost(visitedNameCount);
    return names;
  }
}
