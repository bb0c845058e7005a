# A638. After a reload, rivals overflow a chain's credit, and its debit stands

**Open.**
