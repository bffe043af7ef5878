package io.tierflow.control;

import io.tierflow.control.backup.BackupCoordinator;
import io.tierflow.control.backup.RestoreCoordinator;
import io.tierflow.control.deployment.DeploymentRegistry;
import io.tierflow.control.history.HistoryRules;
import io.tierflow.control.placement.FeatureLevelRules;
import io.tierflow.control.placement.Membership;
import io.tierflow.control.placement.RefusalException;
import io.tierflow.control.placement.ResizeCoordinator;
import io.tierflow.control.state.ClusterState;
import io.tierflow.control.state.ClusterStatistics;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Deployment;
import io.tierflow.protocol.schema.Member;
import io.tierflow.protocol.schema.ResizeState;

/** Executes operators' requests against the leader's state. A refused request changes nothing. */
final class RequestExecutor {
  private final ClusterState state;
  private final ClusterStatistics statistics;
  private final DeploymentRegistry deployments;
  private final ResizeCoordinator resizes;
  private final BackupCoordinator backups;
  private final RestoreCoordinator restores;
  private final StatusReporter status;

  RequestExecutor(
      ClusterState state,
      ClusterStatistics statistics,
      DeploymentRegistry deployments,
      ResizeCoordinator resizes,
      BackupCoordinator backups,
      RestoreCoordinator restores,
      StatusReporter status) {
    this.state = state;
    this.statistics = statistics;
    this.deployments = deployments;
    this.resizes = resizes;
    this.backups = backups;
    this.restores = restores;
    this.status = status;
  }

  static boolean isReadOnly(ControlRequest request) {
    return request.hasGetStatus() || request.getResize().getDryRun();
  }

  ControlResponse executeRequest(ControlRequest request) {
    ControlResponse.Builder response = ControlResponse.newBuilder();
    try {
      if (request.hasDeploy()
          || request.hasDeleteDefinitionKey()
          || request.hasResize()
          || request.hasCreateBackup()) {
        restores.requireNoRestore();
      }
      if (request.hasDeploy()
          || request.hasDeleteDefinitionKey()
          || request.hasResize()
          || request.hasScheduleBackups()) {
        backups.requireNoSuccessor();
      }
      if (request.getHistory().hasConfigure()) {
        backups.requireServing();
      }
      switch (request.getOperationCase()) {
        case DEPLOY -> deployResources(request.getDeploy(), response);
        case DELETE_DEFINITION_KEY -> deleteDefinition(request.getDeleteDefinitionKey(), response);
        case RESIZE -> {
          int partitionCount = request.getResize().getPartitionCount();
          response.setResizePlan(
              isReadOnly(request)
                  ? resizes.planResize(partitionCount)
                  : resizes.startResize(partitionCount));
        }
        case RESIZE_ACTION -> resizes.setPhase(getPhaseAfter(request.getResizeAction()));
        case ADD_NODE ->
            Membership.addNode(
                state, request.getAddNode().getNodeId(), request.getAddNode().getClusterAddress());
        case MOVE_NODE ->
            Membership.moveNode(
                state,
                request.getMoveNode().getNodeId(),
                request.getMoveNode().getClusterAddress());
        case DRAIN_NODE_ID ->
            Membership.evacuateNode(
                state,
                statistics,
                request.getDrainNodeId(),
                Member.Intent.DRAIN,
                request.getAllowsZoneMajority());
        case REMOVE_NODE_ID ->
            Membership.evacuateNode(
                state,
                statistics,
                request.getRemoveNodeId(),
                Member.Intent.REMOVE,
                request.getAllowsZoneMajority());
        case RAISE_FEATURE_LEVEL ->
            FeatureLevelRules.raiseLevel(state, request.getRaiseFeatureLevel());
        case HISTORY -> HistoryRules.executeOperation(state, request.getHistory(), response);
        case GRANT_TAKEOVER -> Arbiter.grantTakeover(state, request.getGrantTakeover());
        case CREATE_BACKUP -> backups.createBackup(request.getCreateBackup(), response);
        case CANCEL_BACKUP -> backups.cancelBackup();
        case SCHEDULE_BACKUPS -> backups.setSchedule(request.getScheduleBackups());
        case START_RESTORE -> restores.startRestore(request.getStartRestore());
        case FINISH_RESTORE -> restores.finishRestore();
        case PROMOTE_STANDBY -> restores.promoteStandby(request.getPromoteStandby());
        case GET_STATUS -> response.setControlStatus(status.createStatus());
        case OPERATION_NOT_SET ->
            throw new RefusalException("the request names no known operation");
      }
    } catch (RefusalException e) {
      return CallClient.createFailure(ControlResponse.Status.REFUSED, e.getReason());
    }
    return response.setMetadataIndex(state.getPendingIndex()).build();
  }

  private void deployResources(Deployment request, ControlResponse.Builder response)
      throws RefusalException {
    Deployment duplicate = deployments.findDuplicate(request);
    if (duplicate != null) {
      response.setDeployment(duplicate);
      return;
    }
    for (Member member : state.getMembers()) {
      if (member.getDiskNearlyFull() && state.isNodeUp(member.getNodeId())) {
        response
            .setStatus(ControlResponse.Status.OVERLOADED)
            .setErrorMessage(
                "the disk of node %d is nearly full, and every node stores each deployment"
                    .formatted(member.getNodeId()));
        return;
      }
    }
    response.setDeployment(deployments.addDeployment(request));
    state.editHeader().setDeploymentCount(deployments.getEntryCount());
  }

  /** The retry of a deletion that timed out also waits until the partitions have installed it. */
  private void deleteDefinition(long definitionKey, ControlResponse.Builder response) {
    if (deployments.deleteDefinition(definitionKey)) {
      state.editHeader().setDeploymentCount(deployments.getEntryCount());
    } else {
      response
          .setStatus(ControlResponse.Status.NOT_FOUND)
          .setErrorMessage(
              "Expected to delete resource with key '%d', but no such resource was found"
                  .formatted(definitionKey));
    }
    response.getDeploymentBuilder().setSequence(deployments.getLastDeletionSequence());
  }

  private static ResizeState.Phase getPhaseAfter(ControlRequest.ResizeAction action)
      throws RefusalException {
    return switch (action) {
      case PAUSE -> ResizeState.Phase.PAUSED;
      case RESUME -> ResizeState.Phase.RUNNING;
      case CANCEL -> ResizeState.Phase.CANCELLING;
      case UNRECOGNIZED -> throw new RefusalException("the request names no known resize action");
    };
  }
}
