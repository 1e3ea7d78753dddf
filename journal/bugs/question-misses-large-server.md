# A question was refused for good although a server had the room

**Found by** a tester of the core (a model) that had not written the code.

**How it showed.** With six servers of 200 MiB and one of 2 GiB, `why` got a final 429 from all but the large one.

**Cause.** A question went only to the holders of its tiles and to the server that was asked.

**Fix.** If those have no room, it goes to one that has, as a calibration does.

**Test.** `a_question_goes_to_a_server_with_the_room_although_that_holds_no_tiles` in `crates/cli`.

**Cost.** Such a question fetches all its tiles.
