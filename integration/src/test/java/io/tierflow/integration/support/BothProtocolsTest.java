package io.tierflow.integration.support;

import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs each test of a subclass over gRPC and over REST. */
@ParameterizedClass
@EnumSource(ClusterTest.Protocol.class)
public abstract class BothProtocolsTest extends ClusterTest {
  @Parameter protected Protocol protocol;

  @Override
  public Protocol getProtocol() {
    return protocol;
  }
}
