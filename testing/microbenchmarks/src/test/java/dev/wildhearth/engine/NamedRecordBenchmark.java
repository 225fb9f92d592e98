package dev.wildhearth.engine;

import dev.wildhearth.Microbenchmark;
import dev.wildhearth.api.Inventory;
import dev.wildhearth.api.Rule;
import dev.wildhearth.api.Transaction;
import dev.wildhearth.world.Actor;
import dev.wildhearth.world.Audience;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.PlayerRecord;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TransientMessage;
import java.util.List;
import java.util.function.Consumer;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Setup;

/** One transaction with each interface for records and players, on a small and a large input. */
public class NamedRecordBenchmark extends Microbenchmark {
    private static final String NAME = "guild/north";
    private static final ItemStack STONE = ItemStack.of(NaturalBlocks.STONE, 1);
    private static final Actor ACTOR = new Actor(1, new BlockPosition(0, 210, 0), List.of());

    /** Large is a record of 10,000 containers, and the limits of replies and messages. */
    @Param({"false", "true"})
    public boolean isLarge;

    private TestWorld world;
    private ResourceImage image;
    private byte[] payload;

    @Setup
    public void createWorld() {
        payload = new byte[isLarge ? RuleOutput.MAX_ACTION_REPLY_BYTES : 16];
        byte[] answer = new byte[isLarge ? RuleOutput.MAX_QUERY_REPLY_BYTES : 16];
        world = new TestWorld(registry -> {
            registry.addAction(1000, createRule(transaction -> transaction.setReply(payload)));
            registry.addQuery(1000, createRule(transaction -> {
                transaction.getRecord(NAME);
                transaction.setReply(answer);
            }));
        });
        var spec = new ContainerSpec(4, 64, ContainerSpec.NO_OWNER);
        for (int index = 0; index < (isLarge ? 10_000 : 1); index++) {
            String containerName = "vault/" + index;
            world.update(transaction -> transaction.getOrCreateRecord(NAME).createContainer(containerName, spec));
        }
        world.giveItems(1, STONE);
        image = world.query(
                transaction -> ResourceImage.of(((NamedRecordAccess) transaction.getRecord(NAME)).resource()));
    }

    @Benchmark
    public void moveItemThroughRecord() {
        world.update(transaction -> {
            Inventory vault = transaction.getRecord(NAME).getContainer("vault/0");
            transaction.getInventory(1).moveItems(STONE, vault);
            vault.moveItems(STONE, transaction.getInventory(1));
        });
    }

    /** A worker does this once per lease, and once per read of a query. */
    @Benchmark
    public Resource decodeRecord() {
        return image.toResource();
    }

    @Benchmark
    public Object setReply() {
        return world.runAction(ACTOR, 1000, payload);
    }

    @Benchmark
    public byte[] runQuery() {
        return world.runQuery(ACTOR, 1000, payload);
    }

    @Benchmark
    public List<TransientMessage> sendMessages() {
        world.update(transaction -> {
            for (int count = isLarge ? RuleOutput.MAX_MESSAGE_COUNT : 1; count > 0; count--) {
                transaction.sendMessage(Audience.ofPlayer(count), "chat", payload);
            }
        });
        return world.takeMessages();
    }

    @Benchmark
    public void setPublicState() {
        world.update(transaction ->
                transaction.setPublicState(1, new byte[isLarge ? PlayerRecord.MAX_PUBLIC_STATE_BYTES : 8]));
    }

    private static <T extends Transaction> Rule<byte[], T> createRule(Consumer<T> body) {
        return new Rule<>() {
            @Override
            public byte[] decodePayload(byte[] encoding) {
                return encoding;
            }

            @Override
            public void apply(byte[] encoding, T transaction) {
                body.accept(transaction);
            }
        };
    }
}
