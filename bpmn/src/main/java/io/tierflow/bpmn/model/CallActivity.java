package io.tierflow.bpmn.model;

import io.tierflow.bpmn.expression.Expression;

/** An activity that runs an instance of the latest version of another process. */
public final class CallActivity extends Activity {
  private final Expression calledProcessId;
  private final boolean propagatesAllParentVariables;
  private final boolean propagatesAllChildVariables;

  CallActivity(
      ElementHeader header,
      Expression calledProcessId,
      boolean propagatesAllParentVariables,
      boolean propagatesAllChildVariables) {
    super(header);
    this.calledProcessId = calledProcessId;
    this.propagatesAllParentVariables = propagatesAllParentVariables;
    this.propagatesAllChildVariables = propagatesAllChildVariables;
  }

  /** Returns an expression that evaluates to a string. */
  public Expression getCalledProcessId() {
    return calledProcessId;
  }

  /** Returns false if the child starts with only the variables of the input mappings. */
  public boolean propagatesAllParentVariables() {
    return propagatesAllParentVariables;
  }

  /** Returns false if the child's variables return only through output mappings. */
  public boolean propagatesAllChildVariables() {
    return propagatesAllChildVariables;
  }
}
