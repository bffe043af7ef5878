package io.tierflow.bpmn.model;

/** A service, send, script or business rule task that a job worker executes. */
public final class JobTask extends Activity {
  private final JobDefinition job;

  JobTask(ElementHeader header, JobDefinition job) {
    super(header);
    this.job = job;
  }

  public JobDefinition getJob() {
    return job;
  }
}
