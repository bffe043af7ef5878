package io.tierflow.engine.repair;

import io.tierflow.engine.execution.FlowContext;
import io.tierflow.engine.execution.StepFailure;
import io.tierflow.engine.query.Rejection;
import io.tierflow.engine.state.instance.Element;
import io.tierflow.protocol.schema.MigrateInstance;
import io.tierflow.protocol.schema.ModifyInstance;
import io.tierflow.protocol.schema.Response;

/** The requests that modify or migrate one process instance. */
public final class RepairCommands {
  private final FlowContext execution;

  public RepairCommands(FlowContext execution) {
    this.execution = execution;
  }

  public Response modifyInstance(ModifyInstance command) throws Rejection {
    return changeProcess(
        "modify",
        command.getInstanceKey(),
        process ->
            new ModificationRun(execution, process)
                .applyModification(command.getModification(), 0));
  }

  public Response migrateInstance(MigrateInstance command) throws Rejection {
    return changeProcess(
        "migrate",
        command.getInstanceKey(),
        process -> new MigrationRun(execution, process).applyPlan(command.getPlan(), 0));
  }

  private interface ProcessChange {
    void applyChange(Element process) throws Rejection, StepFailure;
  }

  private Response changeProcess(String intent, long key, ProcessChange change) throws Rejection {
    Element process = execution.getState().findLiveElement(key);
    if (process == null || !process.isProcess()) {
      throw Rejection.createNotFound(intent, "process instance", key);
    }
    return AtomicChange.runChange(
        execution,
        "Expected to " + intent + " process instance with key '" + key + "'",
        () -> {
          change.applyChange(process);
          return Response.getDefaultInstance();
        });
  }
}
