package io.tierflow.engine.element;

import io.tierflow.bpmn.model.JobDefinition;
import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.state.instance.Element;

/** A task or message throw event that a job worker completes. */
record JobBehavior(JobDefinition job) implements Behavior {
  @Override
  public void start(FlowContext execution, Element element) throws StepFailure {
    execution.getJobs().createJob(element, job, "");
  }
}
