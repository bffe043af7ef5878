package io.tierflow.engine.execution;

import io.tierflow.bpmn.model.FlowNode;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.engine.barrier.SignalBarrier;
import io.tierflow.engine.barrier.TimerProgress;
import io.tierflow.engine.definition.DefinitionCache;
import io.tierflow.engine.execution.flow.Behavior;
import io.tierflow.engine.execution.start.SuspendedStarts;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.hold.ResultWaiters;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.job.JobDispatcher;
import io.tierflow.engine.outbox.Outbox;
import java.util.Set;
import java.util.function.Function;

/**
 * The parts of an engine that outlive a transaction.
 *
 * @param signalOutbox the thrown signals. They wait for the barrier, which waits for {@code
 *     outbox}, so they must not use up that one's capacity.
 * @param failedStartProcessIds the processes whose start timers must be reconciled again
 */
public record EngineServices(
    EngineHost host,
    EngineSettings settings,
    DefinitionCache definitions,
    Function<FlowNode, Behavior> behaviors,
    DueIndex dueTasks,
    DueIndex leases,
    Outbox outbox,
    Outbox signalOutbox,
    SignalBarrier signalBarrier,
    TimerProgress timerProgress,
    JobDispatcher jobDispatcher,
    ResultWaiters resultWaiters,
    Set<String> failedStartProcessIds,
    Holds holds,
    RequestRecords requestRecords,
    SuspendedStarts suspendedStarts) {}
