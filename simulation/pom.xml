<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierflow</groupId>
    <artifactId>tierflow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tierflow-simulation</artifactId>
  <description>A whole cluster on one thread from one seed, with faults.</description>

  <dependencies>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-node</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-runtime</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- For rule-removals/run.sh. -->
    <dependency>
      <groupId>org.junit.platform</groupId>
      <artifactId>junit-platform-console</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- A scripted scenario uses one thread. -->
          <forkCount>0.125C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
