package io.tierflow.bpmn.model;

/** A business rule task that completes with the result of a decision as its only variable. */
public final class DecisionTask extends Activity {
  private final CalledDefinition calledDecision;
  private final String resultVariable;

  DecisionTask(ElementHeader header, CalledDefinition calledDecision, String resultVariable) {
    super(header);
    this.calledDecision = calledDecision;
    this.resultVariable = resultVariable;
  }

  public CalledDefinition getCalledDecision() {
    return calledDecision;
  }

  public String getResultVariable() {
    return resultVariable;
  }
}
