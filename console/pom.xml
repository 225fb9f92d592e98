<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wildhearth</groupId>
    <artifactId>wildhearth-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>wildhearth-console</artifactId>
  <description>Web console: map, cluster health, and a browser client</description>
  <dependencies>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-launcher</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-cluster-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-undo</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-test-support</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
