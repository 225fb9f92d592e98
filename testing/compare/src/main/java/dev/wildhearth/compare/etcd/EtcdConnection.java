package dev.wildhearth.compare.etcd;

import com.google.protobuf.Message;
import dev.wildhearth.compare.trial.TrialContext;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;

/** A gRPC connection to one member. Thread-safe. */
final class EtcdConnection implements AutoCloseable {
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

    private final ManagedChannel channel;

    EtcdConnection(int port) {
        channel = NettyChannelBuilder.forAddress(new InetSocketAddress(InetAddress.ofLiteral(TrialContext.HOST), port))
                .usePlaintext()
                .directExecutor()
                .build();
    }

    /** Calls {@code method}, such as {@code KV/Txn}, whose response has the type of {@code responsePrototype}. */
    <R extends Message> R callMethod(String method, Message request, R responsePrototype) {
        MethodDescriptor<Message, R> descriptor = MethodDescriptor.newBuilder(
                        ProtoUtils.marshaller(request.getDefaultInstanceForType()),
                        ProtoUtils.marshaller(responsePrototype))
                .setType(MethodDescriptor.MethodType.UNARY)
                .setFullMethodName("etcdserverpb." + method)
                .build();
        return ClientCalls.blockingUnaryCall(
                channel, descriptor, CallOptions.DEFAULT.withDeadlineAfter(CALL_TIMEOUT), request);
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
