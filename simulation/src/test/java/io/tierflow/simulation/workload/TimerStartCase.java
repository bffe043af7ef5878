package io.tierflow.simulation.workload;

import java.util.List;

/** Deploys a start timer with five repetitions. A run has at most one case of this type. */
final class TimerStartCase extends InstanceSetCase {
  /** The model sets this id, because a timer passes no variables. */
  private static final String ID = "timer-start";

  TimerStartCase(Workload workload) {
    super(workload, ID);
  }

  @Override
  int getExpectedCount() {
    return 5;
  }

  @Override
  void start() {
    client.sendControlUntilAnswered(Commands.deployModels(List.of(ID), ""), _ -> {});
  }
}
