package io.tierflow.engine.execution;

import com.google.protobuf.ByteString;
import io.tierflow.engine.api.EngineHost;
import io.tierflow.engine.api.EngineSettings;
import io.tierflow.engine.barrier.SignalBarrier;
import io.tierflow.engine.barrier.TimerProgress;
import io.tierflow.engine.barrier.WatermarkFreshness;
import io.tierflow.engine.definition.DefinitionCache;
import io.tierflow.engine.hold.Holds;
import io.tierflow.engine.index.DueIndex;
import io.tierflow.engine.index.TaskQueue;
import io.tierflow.engine.job.JobDispatcher;
import io.tierflow.engine.outbox.Outbox;
import java.util.Set;
import java.util.function.Function;

/**
 * The parts of an engine that outlive a transaction.
 *
 * @param dueTaskFactory creates the task that runs a held entry of {@code dueTasks}
 * @param trialTasks the trials of timers, which run before their entries are due
 * @param signalOutbox the thrown signals. They wait for the barrier, which waits for {@code
 *     outbox}, so they must not use up that one's capacity.
 * @param failedStartProcessIds the processes whose start timers must be reconciled again
 */
public record EngineServices(
    EngineHost host,
    EngineSettings settings,
    DefinitionCache definitions,
    DueIndex dueTasks,
    Function<ByteString, EngineHost.Task> dueTaskFactory,
    TaskQueue trialTasks,
    DueIndex leases,
    Outbox outbox,
    Outbox signalOutbox,
    SignalBarrier signalBarrier,
    TimerProgress timerProgress,
    WatermarkFreshness watermark,
    JobDispatcher jobDispatcher,
    Set<String> failedStartProcessIds,
    Holds holds,
    RequestRecords requestRecords,
    DueIndex batchTasks) {}
