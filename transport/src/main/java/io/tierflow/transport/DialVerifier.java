package io.tierflow.transport;

import io.tierflow.protocol.schema.ProcessCheck;
import io.tierflow.runtime.ProcessVerifier;
import java.util.function.Consumer;

/** Applies the rules of {@link PeerProcess} to the dials that nodes make for each other. */
final class DialVerifier implements ProcessVerifier {
  private final NettyNetwork network;

  DialVerifier(NettyNetwork network) {
    this.network = network;
  }

  @Override
  public long getLocalProcessId() {
    return network.incarnations.getLocalIncarnation();
  }

  @Override
  public long getProcessId(int nodeId) {
    return network.incarnations.isSaved(nodeId)
        ? network.getPeer(nodeId).process.getCurrentIncarnation()
        : 0;
  }

  @Override
  public long getVerificationCount(int nodeId) {
    return network.getPeer(nodeId).process.getVerificationCount();
  }

  @Override
  public void identifyProcess(int nodeId, Consumer<ProcessCheck.Answer> callback) {
    PeerAddress address = network.getPeer(nodeId).process.getAddress();
    if (address == null) {
      return;
    }
    Consumer<ProcessIdentity> onAccepted =
        identity ->
            callback.accept(
                ProcessCheck.Answer.newBuilder()
                    .setAddress(address.toString())
                    .setProcessId(identity.incarnation())
                    .addAllSupersededProcessIds(identity.supersededIncarnations())
                    .build());
    network.openConnection(
        new Dial(
            nodeId, address, Dial.Purpose.VERIFICATION, getVerificationCount(nodeId), onAccepted),
        () -> {});
  }

  @Override
  public void acceptAnswer(int nodeId, long verificationCount, ProcessCheck.Answer answer) {
    if (network
        .getPeer(nodeId)
        .process
        .acceptRelayedAnswer(answer.getAddress(), verificationCount, answer.getProcessId())) {
      network.mergeSuperseded(nodeId, answer.getSupersededProcessIdsList());
      network.incarnations.requestSave(nodeId);
    }
  }
}
