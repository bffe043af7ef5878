package io.tierflow.cli;

import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test of a subclass over gRPC and over REST. */
@ParameterizedClass
@EnumSource(ClusterTest.Protocol.class)
abstract class BothProtocolsTest extends ClusterTest {
  @Parameter Protocol protocol;

  @Override
  Protocol getProtocol() {
    return protocol;
  }
}
