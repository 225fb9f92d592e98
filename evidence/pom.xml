<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wildhearth</groupId>
    <artifactId>wildhearth-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>wildhearth-evidence</artifactId>
  <description>Converts client events and server state to the evidence files of the checker</description>
  <dependencies>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-checker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-cluster-api</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
