<?xml version="1.0" encoding="UTF-8"?>
<!-- Resolves Wildhearth's artifacts from the distribution archive that is unpacked at WILDHEARTH_HOME. -->
<settings xmlns="http://maven.apache.org/SETTINGS/1.0.0">
  <profiles>
    <profile>
      <id>wildhearth</id>
      <repositories>
        <repository>
          <id>wildhearth</id>
          <url>file://${env.WILDHEARTH_HOME}/maven</url>
        </repository>
      </repositories>
    </profile>
  </profiles>
  <activeProfiles>
    <activeProfile>wildhearth</activeProfile>
  </activeProfiles>
</settings>
