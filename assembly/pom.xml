<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wildhearth</groupId>
    <artifactId>wildhearth-parent</artifactId>
    <version>0.3.0</version>
  </parent>
  <artifactId>wildhearth-assembly</artifactId>
  <description>Connects each server to its clients, for real and simulated nodes</description>
  <dependencies>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-lock</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-commitlog</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-chunkstore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-worker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
