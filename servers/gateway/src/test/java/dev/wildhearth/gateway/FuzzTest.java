package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.wildhearth.protocol.ClientFrame;
import dev.wildhearth.protocol.Hello;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Any input ends at worst in a refusal of its sender. An exception in the gateway fails the simulation. */
class FuzzTest {
    private static final long[] BOUNDARY_VALUES = {
        0,
        1,
        2,
        96,
        128,
        255,
        256,
        1536,
        3071,
        3072,
        -1,
        Integer.MAX_VALUE,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };

    @Property(tries = 10, seed = "11")
    void survivesRandomFrames(@ForAll long seed) {
        runFuzzer(seed, (client, random) -> {
            client.hello.setViewRadiusChunks(0);
            client.logIn(0);
            for (int frameIndex = 0; frameIndex < 20 && !client.isClosed; frameIndex++) {
                byte[] frame =
                        fillRandomFields(ClientFrame.newBuilder(), random).toByteArray();
                client.sendBytes(random.nextInt(4) == 0 ? corruptBytes(frame, random) : frame);
            }
        });
    }

    @Property(tries = 10, seed = "12")
    void survivesRandomHellos(@ForAll long seed) {
        runFuzzer(
                seed,
                (client, random) -> client.openConnection(0)
                        .sendFrame(ClientFrame.newBuilder().setHello((Hello) fillRandomFields(client.hello, random))));
    }

    @Property(tries = 10, seed = "13")
    void survivesCorruptedCursors(@ForAll long seed) {
        runFuzzer(seed, (client, random) -> {
            byte[] cursor = ViewCursor.encodePosition(1, 0, GatewayFixture.WORLD);
            client.hello.setCursor(ByteString.copyFrom(corruptBytes(cursor, random)));
            client.startLogin(0);
        });
    }

    private static void runFuzzer(long seed, BiConsumer<TestClient, RandomGenerator> input) {
        var fixture = new GatewayFixture(seed);
        TestClient bystander = fixture.logIn("1");
        for (int round = 1; round <= 100; round++) {
            // Each of the two players stays within the login rate.
            fixture.runMillis(400);
            TestClient client = fixture.createClient(round % 2 == 0 ? "2" : "3 teleport remote");
            client.isCheckingFrames = false;
            input.accept(client, fixture.simulation.getRandom());
            bystander.sendEdit(round, SPAWN);
            fixture.runMillis(100);

            assertThat(bystander.received.getEditRepliesCount()).isEqualTo(round);
            assertThat(client.received.getDisconnect().getMessage().isEmpty()).isNotEqualTo(client.isClosed);
            client.closeConnection();
        }
        assertThat(fixture.viewSources.get(0).getSubscriptionCount()).isEqualTo(TestClient.VIEW_CHUNK_COUNT + 1);
    }

    private static Message fillRandomFields(Message.Builder builder, RandomGenerator random) {
        for (FieldDescriptor field : builder.getDescriptorForType().getFields()) {
            while (random.nextInt(3) == 0) {
                long number = BOUNDARY_VALUES[random.nextInt(random.nextBoolean() ? 6 : BOUNDARY_VALUES.length)];
                Object value = switch (field.getJavaType()) {
                    case INT -> (int) number;
                    case LONG -> number;
                    case BOOLEAN -> random.nextBoolean();
                    case STRING -> "4" + number;
                    case BYTE_STRING -> ByteString.copyFrom(corruptBytes(new byte[20], random));
                    case ENUM -> field.getEnumType().findValueByNumberCreatingIfUnknown((int) number);
                    default -> fillRandomFields(builder.newBuilderForField(field), random);
                };
                if (field.isRepeated()) {
                    builder.addRepeatedField(field, value);
                } else {
                    builder.setField(field, value);
                }
            }
        }
        return builder.build();
    }

    private static byte[] corruptBytes(byte[] bytes, RandomGenerator random) {
        byte[] corrupted =
                Arrays.copyOf(bytes, random.nextInt(4) == 0 ? random.nextInt(bytes.length + 4) : bytes.length);
        if (corrupted.length > 0) {
            corrupted[random.nextInt(corrupted.length)] = (byte) random.nextInt();
        }
        return corrupted;
    }
}
