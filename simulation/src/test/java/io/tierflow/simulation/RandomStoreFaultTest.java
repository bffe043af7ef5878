package io.tierflow.simulation;

import static io.tierflow.simulation.BackupCutTest.readValue;
import static io.tierflow.simulation.BackupCutTest.writeValue;

import com.google.protobuf.Empty;
import io.tierflow.archive.BackupFiles;
import io.tierflow.archive.BackupId;
import io.tierflow.archive.BackupRepository;
import io.tierflow.archive.RestorePoint;
import io.tierflow.gateway.call.Requests;
import io.tierflow.protocol.schema.BackupSchedule;
import io.tierflow.protocol.schema.BackupSettings;
import io.tierflow.protocol.schema.BackupState;
import io.tierflow.protocol.schema.ControlRequest;
import io.tierflow.protocol.schema.ControlResponse;
import io.tierflow.protocol.schema.Request;
import io.tierflow.protocol.schema.Restore;
import io.tierflow.protocol.schema.Standby;
import io.tierflow.runtime.testing.Latency;
import io.tierflow.runtime.testing.SimulatedProcess.Termination;
import io.tierflow.simulation.cluster.ClusterSettings;
import io.tierflow.simulation.cluster.Machine;
import io.tierflow.simulation.cluster.RunningNode;
import io.tierflow.simulation.cluster.SimulatedArchive;
import io.tierflow.simulation.invariant.Violation;
import io.tierflow.simulation.workload.Commands;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A primary with a lease and its standby, whose store fails, hangs, fills, vanishes and damages or
 * loses one object, while an operator creates, cancels and deletes backups, moves the archive and
 * promotes the standby. One client writes ever higher values to the primary throughout.
 */
@Tag("simulation")
class RandomStoreFaultTest {
  private static final String FIRST = BackupScenario.SETTINGS.getLocation();
  private static final String SECOND = "/second";

  /** Reads the system properties simulation.seeds and simulation.threads. */
  @Test
  void passesSeeds() {
    runSeeds("1-32", false, false);
  }

  /** A standby may have checked or loaded the object already, and a backup may be its base. */
  @Test
  void passesSeedsWithDamageToAnExistingObject() {
    runSeeds("1-12", true, false);
  }

  /** Each node reads the store as a directory on NFS. */
  @Test
  void passesSeedsWithCachedReads() {
    runSeeds("1-6", true, true);
  }

  private static void runSeeds(
      String defaultSeeds, boolean damagesExistingObject, boolean cachesReads) {
    new SeedRunner(seed -> new Run(seed, damagesExistingObject, cachesReads).runToEnd())
        .runSeeds(
            SeedRunner.parseSeeds(System.getProperty("simulation.seeds", defaultSeeds)),
            Integer.getInteger("simulation.threads", Runtime.getRuntime().availableProcessors()));
  }

  private static final class Run {
    final Scenario scenario;
    final ArchiveScenario archive;
    final RandomGenerator random;
    final SimulatedArchive primaryStore;
    final SimulatedArchive standbyStore;
    final long instanceKey;
    final boolean damagesExistingObject;
    final NavigableMap<Long, Integer> valueByAcknowledgementMillis = new TreeMap<>();
    final List<String> steps = new ArrayList<>();
    long lastAcknowledgedCallNanos;
    String damagedName = "";
    boolean hasLeftStore;

    Run(long seed, boolean damagesExistingObject, boolean cachesReads) {
      this.damagesExistingObject = damagesExistingObject;
      scenario = new Scenario(seed, ClusterSettings.createDefault(1, 2).withReplicationFactor(1));
      random = scenario.scheduler.getRandom().split();
      archive = new ArchiveScenario(scenario);
      primaryStore = archive.backups.archive;
      primaryStore.addStore(SECOND);
      if (cachesReads) {
        primaryStore.enableReadCaches();
      }
      instanceKey = scenario.createRegister();
      writeValue(archive.backups, instanceKey, 0);
      valueByAcknowledgementMillis.put(0L, 0);
      archive.startArchive(createSchedule(FIRST));
      standbyStore =
          archive
              .startStandby(ClusterSettings.createDefault(1, 3).withReplicationFactor(1))
              .getArchive();
    }

    RandomSimulation.Summary runToEnd() {
      startWriter(1);
      runSteps(random.nextInt(2, 10));
      if (random.nextBoolean()) {
        verifyRestorablePoint();
      }
      Standby.Promotion promotion =
          random.nextBoolean() ? Standby.Promotion.PLANNED : Standby.Promotion.FENCED;
      if (archive.startPromotion(promotion).getStatus() == ControlResponse.Status.OK) {
        steps.add(promotion.name());
        runSteps(random.nextInt(4));
        finishPromotion(promotion);
      } else {
        Violation.require(
            standbyStore.getContents().keySet().stream().noneMatch(name -> name.endsWith("/fence")),
            "a refused promotion fences nothing",
            () -> steps);
      }
      return new RandomSimulation.Summary(
          scenario.scheduler.getTraceHash(),
          scenario.scheduler.getEventCount(),
          scenario.scheduler.getNowNanos() / 1_000_000,
          0,
          false);
    }

    private void runSteps(int count) {
      for (int index = 0; index < count && !archive.backups.hasBegunFinish(); index++) {
        boolean isDamage = damagesExistingObject && damagedName.isEmpty() && random.nextInt(4) == 0;
        steps.add(isDamage ? damageExistingObject() : runStep());
        runUntilFinish(Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? 40_000 : 4_000)));
      }
    }

    private String runStep() {
      SimulatedArchive store = random.nextInt(3) == 0 ? standbyStore : primaryStore;
      String side = store == standbyStore ? "standby: " : "primary: ";
      switch (random.nextInt(13)) {
        case 0 -> {
          store.failCalls(_ -> true);
          return side + "outage";
        }
        case 1 -> {
          store.setLatency(Latency.ofMillis(1, 15_000));
          return side + "hang";
        }
        case 2 -> {
          primaryStore.setCapacityBytes(primaryStore.getSizeBytes() + random.nextInt(5_000));
          return "full store";
        }
        case 3 -> {
          primaryStore.setMounted(false);
          return "empty mount point";
        }
        case 4, 5 -> {
          healStores();
          return "repair";
        }
        case 6 -> {
          return damageNewObject();
        }
        case 7, 8 -> {
          BackupSettings.Builder settings =
              createSchedule(random.nextBoolean() ? FIRST : FIRST + "/").getSettingsBuilder();
          submitOperation(ControlRequest.newBuilder().setCreateBackup(settings));
          runUntilFinish(Duration.ofMillis(random.nextInt(600)));
          if (random.nextBoolean()) {
            submitOperation(
                ControlRequest.newBuilder().setCancelBackup(Empty.getDefaultInstance()));
          }
          return "backup";
        }
        case 9 -> {
          return deleteBackup();
        }
        case 10 -> {
          hasLeftStore = true;
          int choice = random.nextInt(3);
          submitOperation(
              ControlRequest.newBuilder()
                  .setScheduleBackups(
                      choice == 0
                          ? BackupSchedule.newBuilder()
                          : createSchedule(choice == 1 ? FIRST : SECOND)));
          return "schedule " + choice;
        }
        case 11 -> {
          submitOperation(
              Commands.deployModel(
                  "register", Commands.readModel("register") + "<!-- " + steps.size() + " -->")
                  .toBuilder());
          return "deployment";
        }
        default -> {
          Machine machine =
              (store == standbyStore ? archive.backups.getCluster() : scenario.cluster)
                  .getMachine(0);
          machine.stop(Termination.KILL);
          machine.start();
          return side + "restart";
        }
      }
    }

    /** The object is damaged or lost as it is written, so no reader has seen it intact. */
    private String damageNewObject() {
      NavigableMap<String, byte[]> contents = primaryStore.getContents();
      List<String> oldNames = List.copyOf(contents.keySet());
      int skippedCount = random.nextInt(6);
      Supplier<Optional<String>> findName =
          () ->
              contents.keySet().stream()
                  .filter(name -> !oldNames.contains(name) && !name.endsWith("/fence"))
                  .skip(skippedCount)
                  .findFirst();
      scenario.scheduler.runUntil(
          () -> archive.backups.hasBegunFinish() || findName.get().isPresent(),
          Duration.ofSeconds(3));
      if (!damagedName.isEmpty() || findName.get().isEmpty()) {
        return "no damage";
      }
      return damageObject(findName.get().orElseThrow());
    }

    /** Takes any object, or the one that the standby reads a second time next, after its check. */
    private String damageExistingObject() {
      List<String> candidates = new ArrayList<>();
      if (random.nextBoolean()) {
        Set<String> readNames = new HashSet<>();
        standbyStore.failCalls(name -> {
          boolean isLoad = name.endsWith("-log") && !readNames.add(name);
          if (isLoad && primaryStore.getContents().containsKey(name)) {
            candidates.add(name);
          }
          return isLoad;
        });
        runUntilFinish(Duration.ofSeconds(3));
        standbyStore.failCalls(_ -> false);
      } else {
        candidates.addAll(primaryStore.getContents().keySet());
      }
      candidates.retainAll(primaryStore.getContents().keySet());
      candidates.removeIf(name -> name.endsWith("/fence"));
      return candidates.isEmpty()
          ? "no damage"
          : damageObject(candidates.get(random.nextInt(candidates.size())));
    }

    private String damageObject(String name) {
      damagedName = name;
      if (random.nextBoolean()) {
        primaryStore.getContents().remove(damagedName);
      } else {
        archive.damageObject(damagedName::equals);
      }
      return "damage of " + damagedName;
    }

    private String deleteBackup() {
      return archive.callStore(repository -> {
        List<BackupId> ids =
            Stream.concat(
                    repository.listBackups().stream(), repository.listIncompleteBackups().stream())
                .toList();
        if (ids.isEmpty()) {
          return "no deletion";
        }
        BackupFiles files = repository.getBackup(ids.get(random.nextInt(ids.size())));
        files.deleteManifest();
        files.deleteUnlistedObjects();
        return "deletion of " + files.getId();
      });
    }

    /** The cluster does not read its objects back, so it cannot know of a damaged one. */
    private void verifyRestorablePoint() {
      healStores();
      runUntilFinish(Duration.ofSeconds(40));
      BackupState backups = scenario.cluster.getNewestMetadata().getBackups();
      if (!damagedName.isEmpty() || hasLeftStore || !backups.getArchive().getHasBase()) {
        return;
      }
      RestorePoint point = archive.callStore(repository -> repository.selectPoint("", 0));
      Violation.require(
          point.getCut().getCutMillis() >= backups.getRestorableMillis(),
          "the reported point is selected",
          () -> steps);
      Violation.require(
          archive.verifyAllPoints() > 0, "each completed backup restores", () -> steps);
    }

    /** Only a primary that has left the store, or cannot use it, needs the operator's guarantee. */
    private void finishPromotion(Standby.Promotion promotion) {
      healStore(standbyStore);
      boolean isCutOff = promotion == Standby.Promotion.FENCED && random.nextBoolean();
      healStore(primaryStore);
      primaryStore.failCalls(_ -> isCutOff);
      runUntilFinish(Duration.ofSeconds(200));
      if (!archive.backups.hasBegunFinish()) {
        Violation.require(
            hasLeftStore || hasLostAllPoints() || (isCutOff && damagedName.contains("/records/")),
            "a promotion ends",
            () -> steps + " " + ArchiveTest.describeOperations(archive.backups));
        archive.stopPrimary();
        archive.backups.getCluster().runFor(Duration.ofSeconds(1));
        archive.startPromotion(Standby.Promotion.PRIMARY_STOPPED);
      }
      runUntilFinish(Duration.ofSeconds(200));
      if (!archive.backups.hasBegunFinish() && hasLostAllPoints()) {
        return;
      }
      Violation.require(
          archive.backups.hasBegunFinish(),
          "a promotion ends",
          () -> steps + " " + ArchiveTest.describeOperations(archive.backups));
      Restore restore = archive.waitForPromotion();
      long promotionNanos = scenario.scheduler.getNowNanos();
      healStores();
      archive.backups.getCluster().runFor(Duration.ofSeconds(8));
      Violation.require(
          lastAcknowledgedCallNanos < promotionNanos, "only one cluster serves", () -> steps);
      long keptMillis =
          restore.getStandby().getIsSealed() ? Long.MAX_VALUE : restore.getCutMillis() - 1;
      Violation.require(
          readValue(archive.backups, instanceKey)
              >= valueByAcknowledgementMillis.floorEntry(keptMillis).getValue(),
          "a promotion loses no more than it says",
          () -> steps + " " + restore);
    }

    /** Only some of the standby's partitions have passed a log object, and no backup is left. */
    private boolean hasLostAllPoints() {
      return damagesExistingObject
          && damagedName.endsWith("-log")
          && ArchiveTest.describeOperations(archive.backups).contains("on node 0: " + damagedName)
          && archive.callStore(BackupRepository::listBackups).isEmpty();
    }

    private void startWriter(int value) {
      long callNanos = scenario.scheduler.getNowNanos();
      RunningNode node = scenario.cluster.getMachine(0).findNode();
      if (node != null) {
        Request request = Requests.addressToSlot(Commands.setVariable(instanceKey, "value", value));
        node.loop()
            .execute(() ->
                node.core()
                    .getGateway()
                    .submitRequest(
                        request,
                        200,
                        null,
                        result -> {
                          if (result.isOk()) {
                            valueByAcknowledgementMillis.merge(
                                node.loop().getWallClockMillis(), value, Math::max);
                            lastAcknowledgedCallNanos = callNanos;
                          }
                        }));
      }
      scenario.scheduler.schedule(Duration.ofMillis(500), () -> startWriter(value + 1));
    }

    private BackupSchedule.Builder createSchedule(String location) {
      BackupSchedule.Builder schedule =
          ArchiveScenario.createSchedule(location, true)
              .setIntervalMillis(random.nextBoolean() ? 20_000 : 3_600_000);
      schedule.getSettingsBuilder().setKeepCount(random.nextInt(3));
      return schedule;
    }

    /** Does not wait, because the standby may finish at any time. */
    private void submitOperation(ControlRequest.Builder request) {
      RunningNode node = scenario.cluster.getMachine(0).getNode();
      node.loop()
          .execute(
              () -> node.core().getControlPlane().submitRequest(request.build(), 5_000, _ -> {}));
    }

    private void runUntilFinish(Duration duration) {
      scenario.scheduler.runUntil(archive.backups::hasBegunFinish, duration);
    }

    private void healStores() {
      healStore(primaryStore);
      healStore(standbyStore);
    }

    private static void healStore(SimulatedArchive store) {
      store.failCalls(_ -> false);
      store.setLatency(Latency.ofMillis(1, 20));
      store.setCapacityBytes(Long.MAX_VALUE);
      store.setMounted(true);
    }
  }
}
