package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;

/** A task that evaluates FEEL and completes with the result as its only variable. */
public final class ScriptTask extends Activity {
  private final Expression expression;
  private final String resultVariable;

  ScriptTask(ElementHeader header, Expression expression, String resultVariable) {
    super(header);
    this.expression = expression;
    this.resultVariable = resultVariable;
  }

  public Expression getExpression() {
    return expression;
  }

  public String getResultVariable() {
    return resultVariable;
  }
}
