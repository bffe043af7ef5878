package io.tierflow.simulation.workload;

import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ElementMove;
import io.tierflow.protocol.schema.Modification;
import java.util.List;

/** The cases that modify and migrate instances, alone and in batches. */
public enum RepairCaseType implements CaseFactory {
  REPAIR,
  BATCH;

  /** These have the same behavior, and other indexes for their elements and variables. */
  static final List<String> PROCESS_IDS = List.of("repair-first", "repair-second");

  public static ControlRequest createDeployment() {
    String model = Commands.readModel("repair");
    String padding =
        """
        <scriptTask id="a-padding" isForCompensation="true"><extensionElements>
          <zeebe:script expression="=aPadding" resultVariable="aPadding" />
        </extensionElements></scriptTask>
        """;
    return Commands.deployModel(
            PROCESS_IDS.getFirst(), model.replace("PROCESS_ID", PROCESS_IDS.getFirst()))
        .toBuilder()
        .mergeFrom(
            Commands.deployModel(
                PROCESS_IDS.getLast(),
                model
                    .replace("PROCESS_ID", PROCESS_IDS.getLast())
                    .replace("<!-- padding -->", padding)))
        .build();
  }

  /** Restarts the wait for a message, and adds 1 to the variable {@code count}. */
  static Modification.Builder createCountingModification() {
    Modification.Builder modification = Modification.newBuilder();
    modification.addActivationsBuilder().setElementId("count");
    ElementMove.Builder move = modification.addMovesBuilder();
    move.getSourceBuilder().setElementId("receive");
    move.getTargetBuilder().setElementId("receive");
    return modification;
  }

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    // Only 32 batches run at a time, and a long outage would queue thousands.
    return this == REPAIR || workload.getCaseCount() >= 100
        ? new RepairCase(workload, id)
        : new BatchCase(workload, id);
  }
}
