<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.wildhearth</groupId>
    <artifactId>wildhearth-parent</artifactId>
    <version>0.2.0</version>
  </parent>
  <artifactId>wildhearth-chunkstore</artifactId>
  <description>Chunk store</description>
  <dependencies>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-cluster-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-simulated-runtime</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.wildhearth</groupId>
      <artifactId>wildhearth-launcher</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
