"""Reads a Java heap's objects, and the lengths of its byte arrays, from a dump that `jcmd PID GC.heap_dump FILE` wrote on a 64-bit machine."""
import collections, struct

OBJECT, BYTE = 2, 8
SIZES = {OBJECT: 8, 4: 1, 5: 2, 6: 4, 7: 8, BYTE: 1, 9: 2, 10: 4, 11: 8}
ROOT_SIZES = {0xFF: 8, 1: 16, 2: 16, 3: 16, 4: 12, 5: 8, 6: 12, 7: 8, 8: 16}


class Heap:
    def __init__(self, path):
        with open(path, "rb") as file:
            self.data = file.read()
        self.at = self.data.index(0) + 13
        self.texts, self.names, self.classes, self.instances, self.byte_arrays = {}, {}, {}, collections.defaultdict(list), {}
        while self.at < len(self.data):
            tag, _, length = self.read("BII")
            end = self.at + length
            if tag == 0x01:
                text, = self.read("Q")
                self.texts[text] = self.data[self.at:end].decode(errors="replace")
            elif tag == 0x02:
                _, class_id, _, name = self.read("IQIQ")
                self.names[self.texts[name].replace("/", ".")] = class_id
            while tag in (0x0C, 0x1C) and self.at < end:
                self.read_item()
            self.at = end

    def read(self, layout):
        values = struct.unpack_from(">" + layout, self.data, self.at)
        self.at += struct.calcsize(">" + layout)
        return values

    def skip(self, count):
        self.at += count

    def read_item(self):
        tag, = self.read("B")
        if tag == 0x20:
            class_id, = self.read("Q56x")
            for layout in ("2xB", "8xB"):  # Constants, and static fields.
                for _ in range(*self.read("H")):
                    self.skip(SIZES[self.read(layout)[0]])
            self.classes[class_id] = [self.read("QB") for _ in range(*self.read("H"))]
        elif tag == 0x21:
            class_id, length = self.read("12xQI")
            self.instances[class_id].append(self.at)
            self.skip(length)
        elif tag == 0x22:
            self.skip(8 * self.read("12xI8x")[0])
        elif tag == 0x23:
            array, length, kind = self.read("Q4xIB")
            if kind == BYTE:
                self.byte_arrays[array] = length
            self.skip(length * SIZES[kind])
        else:
            self.skip(ROOT_SIZES[tag])

    def objects(self, class_name):
        """Each instance's own fields, by name, as unsigned numbers. A reference is a key of `byte_arrays` if it is to one."""
        for at in self.instances[self.names[class_name]]:
            fields = {}
            for name, kind in self.classes[self.names[class_name]]:
                fields[self.texts[name]] = int.from_bytes(self.data[at:at + SIZES[kind]], "big")
                at += SIZES[kind]
            yield fields
