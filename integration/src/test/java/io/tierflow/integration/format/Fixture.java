package io.tierflow.integration.format;

import java.util.List;
import java.util.Locale;

/** A process whose instances one release stores, and which every later release must finish. */
interface Fixture {
  String name();

  /** Has run on the releases that wrote the archives, so it must not change. */
  void writeState(FixtureCase test) throws Exception;

  /** Requires a clock at which the timers of 8 minutes are due. */
  void finishInstances(FixtureCase test) throws Exception;

  /** {@code location} names the part of the archive that will hold the state. */
  static void writeAll(FixtureNode node, String location, List<Fixture> fixtures) throws Exception {
    for (Fixture fixture : fixtures) {
      fixture.writeState(fixture.createCase(node, location));
    }
  }

  static void finishAll(FixtureNode node, String location, List<Fixture> fixtures)
      throws Exception {
    for (Fixture fixture : fixtures) {
      fixture.finishInstances(fixture.createCase(node, location));
    }
  }

  private FixtureCase createCase(FixtureNode node, String location) {
    return new FixtureCase(node, location + "-" + name().toLowerCase(Locale.ROOT));
  }
}
