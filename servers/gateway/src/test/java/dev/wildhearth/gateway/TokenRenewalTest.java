package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.protocol.Disconnect;
import org.junit.jupiter.api.Test;

class TokenRenewalTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final long startMillis = fixture.addClientLoop(900).getWallClockMillis();
    private final SdkPlayer player =
            new SdkPlayer(fixture, createToken("7 build", 40), ClientSettings.DEFAULTS.withViewRadiusChunks(0));

    @Test
    void keepsTheConnectionWithANewerToken() {
        fixture.runMillis(30_000);
        player.token = createToken("7 build", 1000);

        fixture.runMillis(90_000);

        assertThat(player.client.isConnected()).isTrue();
        assertThat(player.connectionCount).isEqualTo(1);
    }

    @Test
    void endsTheConnectionWithoutAValidTokenAndResumesLater() {
        player.token = "7 expired";
        fixture.runMillis(95_000);
        assertThat(player.client.isConnected()).isTrue();
        fixture.runMillis(7000);
        assertThat(player.client.isConnected()).isFalse();

        player.token = createToken("7 build", 1000);

        fixture.waitUntil(player.client::isConnected);
    }

    @Test
    void logsInAgainIfThePermissionsChange() {
        player.token = createToken("7", 1000);

        fixture.runMillis(20_000);

        assertThat(player.loginCount).isEqualTo(2);
    }

    @Test
    void refusesTheTokenOfAnotherPlayer() {
        player.token = createToken("8 build", 1000);

        fixture.runMillis(20_000);

        assertThat(player.frames.getLast().getDisconnect().getCode()).isEqualTo(Disconnect.Code.UNAUTHENTICATED);
    }

    @Test
    void endsTheConnectionOfARevokedToken() {
        TestClient client = fixture.logIn("8 admin");

        fixture.revokedTokens.add("8 admin");
        fixture.runMillis(1100);

        assertThat(client.received.getDisconnect().getMessage()).isEqualTo("the token's key was removed");
        assertThat(player.client.isConnected()).isTrue();
    }

    private String createToken(String claims, int validitySeconds) {
        return claims + "@" + (startMillis + 1000L * validitySeconds);
    }
}
