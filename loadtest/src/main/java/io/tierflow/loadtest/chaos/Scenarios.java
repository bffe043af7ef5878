package io.tierflow.loadtest.chaos;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** The scenarios by name. Iterating yields the names, for the command's help. */
public final class Scenarios implements Iterable<String> {
  private final Map<String, Scenario> scenarios = new LinkedHashMap<>();

  public Scenarios() {
    scenarios.put("kill-leader", fault -> fault.killAndRestart(fault.findBusiestLeader()));
    scenarios.put("kill-leader-and-control", new KillLeaderAndControl());
    scenarios.put("kill-beside-cold-node", new KillBesideColdNode());
    scenarios.put("pause-leader", new PauseLeader());
    scenarios.put("slow-leader", new SlowLeader());
    scenarios.put("lose-zone", new LoseZone(false));
    scenarios.put("lose-zone-and-restart", new LoseZone(true));
    scenarios.put("lose-cpu", new LoseCpu());
    scenarios.put("pause-all", new PauseAll());
    scenarios.put("rolling-restart", new RollingRestart());
    scenarios.put("long-absence", new LongAbsence());
    scenarios.put("kill-all", new KillAll());
    scenarios.put("reconnect-workers", new ReconnectWorkers());
    scenarios.put("wipe-disk", new WipeDisk());
    scenarios.put("old-disk", new OldDisk());
    scenarios.put("resize", new Resize(false));
    scenarios.put("resize-with-kills", new Resize(true));
    scenarios.put("grow-and-kill", new GrowAndKill());
    scenarios.put("replace-node", new ReplaceNode());
    scenarios.put("soak", new Soak());
  }

  Scenario getScenario(String name) {
    Scenario scenario = scenarios.get(name);
    if (scenario == null) {
      throw new IllegalArgumentException(
          "scenario must be one of %s, but is '%s'".formatted(String.join(", ", this), name));
    }
    return scenario;
  }

  @Override
  public Iterator<String> iterator() {
    return scenarios.keySet().iterator();
  }
}
