package io.tierflow.bpmn.model;

/** An activity that runs an instance of another process. */
public final class CallActivity extends Activity {
  private final CalledDefinition calledProcess;
  private final boolean propagatesAllParentVariables;
  private final boolean propagatesAllChildVariables;

  CallActivity(
      ElementHeader header,
      CalledDefinition calledProcess,
      boolean propagatesAllParentVariables,
      boolean propagatesAllChildVariables) {
    super(header);
    this.calledProcess = calledProcess;
    this.propagatesAllParentVariables = propagatesAllParentVariables;
    this.propagatesAllChildVariables = propagatesAllChildVariables;
  }

  public CalledDefinition getCalledProcess() {
    return calledProcess;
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
