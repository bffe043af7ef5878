package io.tierflow.loadtest.load;

import io.netty.channel.EventLoop;
import io.tierflow.loadtest.history.HistoryChecker;
import io.tierflow.loadtest.metrics.Recorder;
import io.tierflow.loadtest.workload.MessagePlan;
import io.tierflow.loadtest.workload.RequestFactory;
import io.tierflow.loadtest.workload.Workload;
import java.util.SplittableRandom;

/** What the parts of one lane share. All of it belongs to {@code loop}. */
record LaneContext(
    EventLoop loop,
    Workload workload,
    PublishOptions publishing,
    MessagePlan plan,
    RequestFactory requests,
    HistoryChecker checker,
    Recorder recorder,
    SplittableRandom random) {}
