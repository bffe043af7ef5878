package io.tierflow.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.camunda.zeebe.gateway.protocol.GatewayGrpc;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceRequest;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.DeployResourceResponse;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Deployment;
import io.camunda.zeebe.gateway.protocol.GatewayOuterClass.Resource;
import io.grpc.Status;
import io.tierflow.gateway.deployment.DeploymentCompiler;
import io.tierflow.gateway.deployment.DeploymentReport;
import io.tierflow.gateway.deployment.DeploymentReport.ResourceReport;
import io.tierflow.gateway.deployment.ResourceType;
import io.tierflow.gateway.rest.ResourceViews;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "deploy", description = "Deploys BPMN, DMN and form files: all of them, or none.")
final class DeployCommand implements Callable<Integer> {
  @Mixin ClientOptions client = new ClientOptions();

  @Parameters(
      paramLabel = "PATH",
      arity = "1..*",
      description =
          "A file, or a directory whose .bpmn, .dmn and .form files are taken at any depth.")
  List<Path> paths = List.of();

  @Option(
      names = "--dry-run",
      description = "List every cause for which a file would be refused. Needs no cluster.")
  boolean isDryRun;

  @Override
  public Integer call() throws IOException {
    DeployResourceRequest.Builder request = DeployResourceRequest.newBuilder();
    List<Resource> namedByPath = new ArrayList<>();
    for (Path file : findFiles()) {
      Resource.Builder resource =
          Resource.newBuilder().setContent(ByteString.copyFrom(Files.readAllBytes(file)));
      request.addResources(resource.setName(String.valueOf(file.getFileName())).build());
      namedByPath.add(resource.setName(file.toString()).build());
    }
    if (isDryRun) {
      return printReport(DeploymentCompiler.checkResources(namedByPath));
    }
    // The cluster decides. Its answer has no warnings, and no space for a long list of problems.
    CompletableFuture<DeploymentReport> report =
        CompletableFuture.supplyAsync(() -> DeploymentCompiler.checkResources(namedByPath));
    DeployResourceResponse response = sendRequest(request.build(), report);
    listEntries(report.join(), ResourceReport::warnings, ": ").forEach(client::printWarning);
    printDeployment(response);
    return 0;
  }

  private List<Path> findFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      if (Files.isRegularFile(path)) {
        files.add(path);
        continue;
      }
      if (!Files.isDirectory(path)) {
        throw new CommandException(path + " is not a file or a directory");
      }
      try (Stream<Path> tree = Files.walk(path, FileVisitOption.FOLLOW_LINKS)) {
        if (!files.addAll(tree.filter(file -> isResource(path, file)).sorted().toList())) {
          throw new CommandException(path + " has no .bpmn, .dmn or .form file");
        }
      }
    }
    return files.stream().distinct().toList();
  }

  /** Hidden files and directories hold copies, as in an editor's history or a Kubernetes volume. */
  private static boolean isResource(Path directory, Path file) {
    return Files.isRegularFile(file)
        && ResourceType.findByName(file.toString()) != null
        && StreamSupport.stream(directory.relativize(file).spliterator(), false)
            .noneMatch(name -> name.toString().startsWith("."));
  }

  private DeployResourceResponse sendRequest(
      DeployResourceRequest request, CompletableFuture<DeploymentReport> report) {
    try {
      return client.callGateway(
          GatewayGrpc.getDeployResourceMethod().toBuilder()
              .setFullMethodName(GatewayGrpc.SERVICE_NAME + "/DeployChangedResources")
              .build(),
          request);
    } catch (CommandException e) {
      if (!String.valueOf(e.getMessage()).contains(Status.Code.INVALID_ARGUMENT.name())
          || report.join().getProblemCount() == 0) {
        throw e;
      }
      List<String> lines = new ArrayList<>(List.of("The cluster refused the deployment"));
      listEntries(report.join(), ResourceReport::problems, ": ")
          .forEach(line -> lines.add(ClientOptions.replaceControlCharacters(line)));
      throw new CommandException(String.join(System.lineSeparator(), lines));
    }
  }

  private int printReport(DeploymentReport report) {
    boolean isDeployable = report.getProblemCount() == 0;
    ObjectNode json = ClientOptions.createObject().put("deployable", isDeployable);
    ArrayNode views = json.putArray("resources");
    for (ResourceReport resource : report.resources()) {
      ObjectNode view = views.addObject().put("path", resource.name());
      resource.problems().forEach(view.putArray("problems")::add);
      resource.warnings().forEach(view.putArray("warnings")::add);
    }
    List<String> lines =
        new ArrayList<>(listEntries(report, ResourceReport::warnings, ": warning: "));
    lines.addAll(listEntries(report, ResourceReport::problems, ": error: "));
    lines.add(
        "%d of %d files have no error"
            .formatted(
                report.resources().stream().filter(file -> file.problems().isEmpty()).count(),
                report.resources().size()));
    client.printResult(json, lines);
    return isDeployable ? 0 : 1;
  }

  private static List<String> listEntries(
      DeploymentReport report, Function<ResourceReport, List<String>> entries, String separator) {
    return report.resources().stream()
        .flatMap(file -> entries.apply(file).stream().map(entry -> file.name() + separator + entry))
        .toList();
  }

  private void printDeployment(DeployResourceResponse response) {
    ObjectNode json = ResourceViews.describeDeployment(response);
    List<JsonNode> processes = json.findValues("processDefinition");
    // Scripts for earlier releases read the same objects from "processes".
    processes.stream().filter(JsonNode::isObject).forEach(json.putArray("processes")::add);
    client.printResult(
        json, response.getDeploymentsList().stream().map(DeployCommand::formatEntry).toList());
  }

  private static String formatEntry(Deployment entry) {
    return switch (entry.getMetadataCase()) {
      case PROCESS -> {
        var process = entry.getProcess();
        yield formatDefinition(
            process.getBpmnProcessId(),
            process.getVersion(),
            process.getResourceName(),
            process.getProcessDefinitionKey());
      }
      case FORM -> {
        var form = entry.getForm();
        yield formatDefinition(
            "form " + form.getFormId(),
            form.getVersion(),
            form.getResourceName(),
            form.getFormKey());
      }
      case DECISIONREQUIREMENTS -> {
        var graph = entry.getDecisionRequirements();
        yield formatDefinition(
            "decision requirements " + graph.getDmnDecisionRequirementsId(),
            graph.getVersion(),
            graph.getResourceName(),
            graph.getDecisionRequirementsKey());
      }
      case DECISION -> {
        var decision = entry.getDecision();
        yield formatDefinition(
            "decision " + decision.getDmnDecisionId(),
            decision.getVersion(),
            decision.getDmnDecisionRequirementsId(),
            decision.getDecisionKey());
      }
      case METADATA_NOT_SET -> "Deployed a resource of an unknown type";
    };
  }

  private static String formatDefinition(String name, int version, String source, long key) {
    return "Deployed %s, version %d, from %s, with key %d".formatted(name, version, source, key);
  }
}
