<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierflow</groupId>
    <artifactId>tierflow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tierflow-integration</artifactId>
  <description>Tests of whole nodes, through stock clients and the command line.</description>

  <dependencies>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-export</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-audit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.camunda</groupId>
      <artifactId>camunda-client-java</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.seleniumhq.selenium</groupId>
      <artifactId>selenium-chrome-driver</artifactId>
      <version>4.53.0</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-runtime</artifactId>
      <version>${project.version}</version>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- Each JVM starts clusters of several nodes. -->
          <forkCount>0.125C</forkCount>
          <systemPropertyVariables>
            <tierflow.home>${maven.multiModuleProjectDirectory}</tierflow.home>
            <!-- A node start inside a test's JVM would set these to a temporary directory. -->
            <io.netty.native.workdir>${project.build.directory}</io.netty.native.workdir>
            <ZstdTempFolder>${project.build.directory}</ZstdTempFolder>
          </systemPropertyVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
