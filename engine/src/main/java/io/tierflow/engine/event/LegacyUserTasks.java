package io.tierflow.engine.event;

import io.tierflow.engine.state.WorkflowState;
import io.tierflow.engine.state.instance.Instance;
import io.tierflow.protocol.schema.UserTaskProperties;
import org.jspecify.annotations.Nullable;

/** Evaluates the properties that a user task's record of formats 1 to 3 lacks. */
@FunctionalInterface
public interface LegacyUserTasks {
  @Nullable UserTaskProperties restoreProperties(
      WorkflowState state, Instance instance, long taskKey);
}
