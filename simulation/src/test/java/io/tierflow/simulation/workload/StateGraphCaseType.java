package io.tierflow.simulation.workload;

import com.google.protobuf.ByteString;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Resource;
import java.util.List;
import java.util.stream.LongStream;

/** Runs random calls on instances of the random models that a seed selects. */
public final class StateGraphCaseType implements CaseFactory {
  private static final int GRAPH_COUNT = 2;

  private final List<RandomStateGraph> graphs;

  public StateGraphCaseType(long seed) {
    graphs =
        LongStream.range(GRAPH_COUNT * seed, GRAPH_COUNT * (seed + 1))
            .mapToObj(RandomStateGraph::generateGraph)
            .toList();
  }

  public ControlRequest createDeployment() {
    Deployment.Builder deployment = Deployment.newBuilder();
    for (RandomStateGraph graph : graphs) {
      Resource.Builder resource =
          deployment
              .addResourcesBuilder()
              .setName(graph.processId() + ".bpmn")
              .setContent(ByteString.copyFromUtf8(graph.formatXml()));
      graph.getProcessIds().forEach(id -> resource.addProcessesBuilder().setProcessId(id));
    }
    return ControlRequest.newBuilder().setDeploy(deployment).build();
  }

  @Override
  public String name() {
    return "graph";
  }

  @Override
  public WorkloadCase createCase(Workload workload, String id) {
    return new StateGraphCase(workload, id, graphs.get(workload.getRandom().nextInt(GRAPH_COUNT)));
  }
}
