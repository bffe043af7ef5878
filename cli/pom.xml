<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.tierflow</groupId>
    <artifactId>tierflow</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tierflow-cli</artifactId>
  <description>The tierflow command.</description>

  <dependencies>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-node</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.tierflow</groupId>
      <artifactId>tierflow-loadtest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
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
  </dependencies>
</project>
