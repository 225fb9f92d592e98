import { fromBinary } from "@bufbuild/protobuf";
import { BinaryWriter } from "@bufbuild/protobuf/wire";
import { ServerFrameSchema, type ServerFrame } from "./generated/wildhearth/player_pb.js";

/** Decodes one connection's messages, and joins fragments. */
export class FrameDecoder {
  private fragments = new BinaryWriter();

  /** Returns undefined for a fragment that is not the last of its frame. */
  decodeMessage(message: Uint8Array): ServerFrame | undefined {
    const frame = fromBinary(ServerFrameSchema, message);
    if (!frame.fragment) return frame;
    this.fragments.raw(frame.fragment.data);
    if (!frame.fragment.isLast) return undefined;
    const encoding = this.fragments.finish();
    this.fragments = new BinaryWriter();
    return fromBinary(ServerFrameSchema, encoding);
  }
}
